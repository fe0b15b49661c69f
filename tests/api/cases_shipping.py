"""Users' functions that depend on files, or whose modules write them."""

import contextlib
import ctypes
import errno
import functools
import importlib
import os
import shutil
import socket
import struct
import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path

import numpy as np

import skerry as sk
from tests.support.cases import Skipped, case, known_bug, main


def read_before_and_after_a_change(calibrated, first_read):
    """Element [500, 0] as `first_read` gives it, and then by itself, or None if that is refused."""
    with sk.Mesh((2, 2)):
        rows = sk.arange(2000.0)[:, None] + sk.zeros((2000, 2000))
        sk.to_zarr(rows, "raw.zarr", chunks=(100, 2000))
        Path("calibration.txt").write_text("1")
        raw = sk.open_zarr("raw.zarr")
        y = sk.apply_gufunc(calibrated, "(n)->(n)", raw, output_dtypes=float, vectorize=True)
        first = first_read(y)
        Path("calibration.txt").write_text("2")
        with contextlib.suppress(RuntimeError):
            return first, float(y[500, 0])
    return first, None


@case("wrong")
def element_read_with_others_and_then_alone_has_one_value():
    """The second read cuts other blocks, so it meets none of the first one's digests."""

    def calibrated(line):
        return line + float(Path("calibration.txt").read_text())

    first, second = read_before_and_after_a_change(
        calibrated, lambda y: y[500:503].to_numpy()[0, 0]
    )
    assert second in (first, None), f"the same element was {first}, and then {second}"


@case("wrong")
def change_that_spares_the_first_block_is_noticed():
    """A file changes, which matters to one line alone, and that is read in another block."""

    def calibrated(line):
        return line + float(Path("calibration.txt").read_text()) * (line[0] == 500)

    def first_read(y):
        y[501].to_numpy()
        return y[500:503].to_numpy()[0, 0]

    first, second = read_before_and_after_a_change(calibrated, first_read)
    assert second in (first, None), f"the same element was {first}, and then {second}"


@case("wrong")
def file_that_is_written_again_as_it_was_is_no_change():
    """Nor is a log that the function itself reads and adds to."""

    def calibrated(line):
        with open("log", "a") as log:
            log.write(Path("log").read_text()[:1] or "x")
        return line + float(Path("calibration.txt").read_text())

    with sk.Mesh((2, 2)):
        rows = sk.arange(2000.0)[:, None] + sk.zeros((2000, 2000))
        sk.to_zarr(rows, "raw.zarr", chunks=(100, 2000))
        raw = sk.open_zarr("raw.zarr")
        y = sk.apply_gufunc(calibrated, "(n)->(n)", raw, output_dtypes=float, vectorize=True)
        for row in (500, 501, 1500, 500):
            Path("calibration.txt").write_text("1")
            assert y[row].to_numpy()[0] == row + 1


@case("wrong")
def change_that_is_read_in_c_and_spares_the_first_block_is_noticed():
    """A NetCDF file changes, which matters to one line alone, and that is read in another block."""
    import netCDF4

    def write(offset):
        with netCDF4.Dataset("offset.nc", "w") as file:
            file.offset = offset

    def calibrated(line):
        with netCDF4.Dataset("offset.nc") as file:
            return line + file.offset * (line[0] == 500)

    def first_read(y):
        write(1.0)
        y[501].to_numpy()
        first = y[500:503].to_numpy()[0, 0]
        write(2.0)
        return first

    first, second = read_before_and_after_a_change(calibrated, first_read)
    assert second in (first, None), f"the same element was {first}, and then {second}"


@case("wrong")
def large_replicas_of_a_function_that_differs_by_worker_are_equal():
    """A function draws an offset once in each process, and its replicas are over 64 MiB."""
    import functools

    import numpy as np

    offset = functools.cache(lambda: float(os.getpid()))
    with sk.Mesh(2), contextlib.suppress(RuntimeError):
        x = sk.zeros(9 * 2**20, placements=(sk.Replicate(),))
        y = sk.apply_gufunc(lambda a: a + offset(), "(n)->(n)", x, output_dtypes=float).persist()
        firsts = np.asarray(sk.local_map(lambda _, a: a[:1], y, placements=(sk.Shard(0),)))
        assert firsts[0] == firsts[1], f"the replicas begin with {firsts}"


@case("wrong")
def option_that_the_script_sets_in_c_holds_on_workers():
    """The script itself has SciPy raise its errors, and a function catches one."""
    import scipy.special

    def with_a_default(a):
        try:
            return a * scipy.special.gammaln(0)
        except scipy.special.SpecialFunctionError:
            return a

    with scipy.special.errstate(singular="raise"), sk.Mesh(2), contextlib.suppress(RuntimeError):
        y = sk.apply_gufunc(with_a_default, "()->()", sk.ones(4), output_dtypes=float)
        assert float(y.max()) == with_a_default(1.0)


def module_that_empties_a_file_in_c():
    Path("model.py").write_text(
        "import ctypes\n"
        "LIBRARY = ctypes.CDLL(None)\n"
        "LIBRARY.truncate(b'results.txt', ctypes.c_long(0))\n"
        "def scaled(x):\n"
        "    return x * LIBRARY.abs(-2)\n"
    )
    sys.path.insert(0, os.getcwd())
    model = importlib.import_module("model")
    Path("results.txt").write_text("a day's work")
    return model


@case("lost")
def library_in_c_that_empties_a_file_at_import_is_stopped():
    """A function needs its module's shared library, so each worker imports the module, and that
    has the library empty a file."""
    model = module_that_empties_a_file_in_c()
    with sk.Mesh(2), contextlib.suppress(RuntimeError):
        sk.apply_gufunc(model.scaled, "()->()", sk.ones(4)).to_numpy()
    assert Path("results.txt").read_text() == "a day's work"


@case("wrong")
def row_that_an_imported_module_appends_is_not_repeated():
    """A function needs its module's shared library, so each worker imports the module, and that
    adds a row to a table."""
    Path("survey.py").write_text(
        "import ctypes\n"
        "LIBRARY = ctypes.CDLL(None)\n"
        "with open('runs.csv', 'a') as table:\n"
        "    table.write('one run')\n"
        "del table\n"
        "def scaled(x):\n"
        "    return x * LIBRARY.abs(-2)\n"
    )
    sys.path.insert(0, os.getcwd())
    survey = importlib.import_module("survey")
    with sk.Mesh(2), contextlib.suppress(RuntimeError):
        sk.apply_gufunc(survey.scaled, "()->()", sk.ones(4)).to_numpy()
    assert Path("runs.csv").read_text() == "one run"


@case("wrong")
def option_that_a_later_import_sets_again_is_the_drivers():
    """A module sets an option, and further down imports another, which sets it otherwise."""
    setting = "import zarr\nzarr.config.set({{'async.concurrency': {}}})\n"
    Path("inner.py").write_text(setting.format(3))
    Path("outer.py").write_text(
        setting.format(5) + "import inner\n"
        "def scaled(x):\n"
        "    return x * zarr.config.get('async.concurrency')\n"
    )
    sys.path.insert(0, os.getcwd())
    outer = importlib.import_module("outer")
    with sk.Mesh(2), contextlib.suppress(RuntimeError):
        y = sk.apply_gufunc(outer.scaled, "()->()", sk.ones(4), output_dtypes=float)
        assert float(y.max()) == outer.scaled(1)


@case("promise", seconds=90)
def nested_function_of_a_module_may_use_dask():
    """Dask pickles its local function, and pickle looks for that under the outermost one's name."""
    if not find_spec("dask"):
        raise Skipped("it needs Dask")
    Path("nesting.py").write_text(
        "def analyse():\n"
        "    def add_one(rows):\n"
        "        import dask.array\n"
        "        blocks = dask.array.from_array(rows).map_blocks(lambda x: x + 1, dtype=float)\n"
        "        return blocks.compute(scheduler='sync')\n"
        "    return add_one\n"
    )
    sys.path.insert(0, os.getcwd())
    add_one = importlib.import_module("nesting").analyse()
    with sk.Mesh(1):
        y = sk.apply_gufunc(add_one, "(i)->(i)", sk.ones((2, 2)), output_dtypes=float)
        assert float(y.sum()) == 8


@case("wrong")
def setting_that_the_script_makes_in_c_by_any_name_holds():
    """An installed package keeps a number in C, and the script sets it by a call like any other."""
    if not shutil.which("cc"):
        raise Skipped("it needs a C compiler")
    (folder := Path("site-packages").absolute()).mkdir()
    source = "int gain = 1; void put(int k) { gain = k; } int get(void) { return gain; }"
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", folder / "gain.so"]
    subprocess.run(command, input=source, text=True, check=True)
    (folder / "amplifier.py").write_text(
        f"import ctypes\n_library = ctypes.CDLL({str(folder / 'gain.so')!r})\n"
        "def amplify(k): _library.put(k)\n"
        "def scaled(x): return x * _library.get()\n"
    )
    sys.path.append(str(folder))
    import amplifier

    amplifier.amplify(2)
    with sk.Mesh(2), contextlib.suppress(RuntimeError, TypeError):
        y = sk.apply_gufunc(amplifier.scaled, "()->()", sk.ones(4), output_dtypes=float)
        assert float(y.max()) == 2


@case("wrong")
def change_that_is_in_no_file_and_spares_the_first_block_is_noticed():
    """One line alone depends on whether a file is there, and it is read in another block."""

    def calibrated(line):
        return line + os.path.exists("correction") * (line[0] == 500)

    def first_read(y):
        y[501].to_numpy()
        first = y[500:503].to_numpy()[0, 0]
        Path("correction").touch()
        return first

    first, second = read_before_and_after_a_change(calibrated, first_read)
    assert second in (first, None), f"the same element was {first}, and then {second}"


@case("wrong")
def change_that_is_in_no_file_is_noticed_after_a_large_read():
    """As above, but the first read has too many lines for each to have a digest."""

    def calibrated(line):
        return line + (line[0] == 10_777 and os.path.exists("correction"))

    with sk.Mesh((2, 2)), contextlib.suppress(RuntimeError):
        rows = sk.arange(100_000.0)[:, None] + sk.zeros((100_000, 40))
        sk.to_zarr(rows, "raw.zarr", chunks=(5000, 40))
        raw = sk.open_zarr("raw.zarr")
        y = sk.apply_gufunc(calibrated, "(n)->(n)", raw, output_dtypes=float, vectorize=True)
        y[1].to_numpy()
        first = y[10_000:20_000].to_numpy()[777, 0]
        Path("correction").touch()
        assert float(y[10_777, 0]) == first


@case("wrong")
def change_in_a_server_is_noticed_after_a_large_read():
    """As above, but the line depends on whether a server answers."""
    with socket.socket() as server, sk.Mesh((2, 2)), contextlib.suppress(RuntimeError):
        server.bind(("127.0.0.1", 0))
        address = server.getsockname()

        def calibrated(line):
            if line[0] != 10_777:
                return line
            with socket.socket() as client:
                return line + (not client.connect_ex(address))

        rows = sk.arange(100_000.0)[:, None] + sk.zeros((100_000, 40))
        sk.to_zarr(rows, "raw.zarr", chunks=(5000, 40))
        raw = sk.open_zarr("raw.zarr")
        y = sk.apply_gufunc(calibrated, "(n)->(n)", raw, output_dtypes=float, vectorize=True)
        y[1].to_numpy()
        first = y[10_000:20_000].to_numpy()[777, 0]
        server.listen()
        assert float(y[10_777, 0]) == first


@known_bug
@case("wrong")
def change_in_a_server_is_noticed_if_every_line_has_asked_it():
    """Cause: only the last 8,192 such lines have digests, as a worker's memory is bounded."""
    with socket.socket() as server, sk.Mesh(1), contextlib.suppress(RuntimeError):
        server.bind(("127.0.0.1", 0))
        address = server.getsockname()

        def calibrated(line):
            with socket.socket() as client:
                answers = not client.connect_ex(address if line[0] == 10_777 else ("127.0.0.1", 0))
            return line + answers

        rows = sk.arange(100_000.0)[:, None] + sk.zeros((100_000, 40))
        sk.to_zarr(rows, "raw.zarr", chunks=(5000, 40))
        raw = sk.open_zarr("raw.zarr")
        y = sk.apply_gufunc(calibrated, "(n)->(n)", raw, output_dtypes=float, vectorize=True)
        y[1].to_numpy()
        first = y[10_000:30_000].to_numpy()[777, 0]
        server.listen()
        assert float(y[10_777, 0]) == first


def applied_after_calling_a_server(last_line):
    """How often a module that workers must import has called a server, which it does first."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        Path("client.py").write_text(
            "import ctypes, socket\n"
            "LIBRARY = ctypes.CDLL(None)\n"
            f"socket.create_connection({server.getsockname()}).close()\n"
            "def scaled(x):\n"
            "    return x * LIBRARY.abs(-2)\n" + last_line
        )
        sys.path.insert(0, os.getcwd())
        client = importlib.import_module("client")
        Path("results.txt").write_text("a day's work")
        with sk.Mesh(2), contextlib.suppress(RuntimeError):
            sk.apply_gufunc(client.scaled, "()->()", sk.ones(4)).to_numpy()
        server.setblocking(False)
        for count in range(100):
            try:
                server.accept()[0].close()
            except BlockingIOError:
                return count


@case("wrong")
def call_that_an_imported_module_makes_to_a_server_is_not_repeated():
    """The request may change something, so it is made once, or the function is refused."""
    assert applied_after_calling_a_server("") == 1


@case("lost")
def library_that_empties_a_file_after_a_call_to_a_server_is_stopped():
    """A file is safe from what an import does after it has used the network."""
    applied_after_calling_a_server("LIBRARY.truncate(b'results.txt', ctypes.c_long(0))")
    assert Path("results.txt").read_text() == "a day's work"


@case("lost")
def library_that_empties_a_file_only_if_its_server_answers_is_stopped():
    """The import can do without its server, and then does no harm."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        place = struct.pack("=H", socket.AF_INET) + struct.pack("!H4B8x", port, 127, 0, 0, 1)
        Path("client.py").write_text(
            "import ctypes\nLIBRARY = ctypes.CDLL(None)\n"
            f"if not LIBRARY.connect(LIBRARY.socket(2, 1, 0), {place!r}, 16):\n"
            "    LIBRARY.truncate(b'results.txt', ctypes.c_long(0))\n"
            "def answer():\n    return LIBRARY.abs(-2)\n"
        )
        sys.path.insert(0, os.getcwd())
        client = importlib.import_module("client")
        Path("results.txt").write_text("a day's work")
        answer_of_workers(client.answer)
    assert Path("results.txt").read_text() == "a day's work"


def write_client(server):
    """A module that has a library empty a file, if that reaches `server`."""
    place = struct.pack("=H", server.family)
    if server.family == socket.AF_UNIX:
        place += os.fsencode(server.getsockname())
    else:
        place += struct.pack("!H4B8x", server.getsockname()[1], 127, 0, 0, 1)
    Path("client.py").write_text(
        "import ctypes\nLIBRARY = ctypes.CDLL(None)\n"
        f"if not LIBRARY.connect(LIBRARY.socket({server.family:d}, 1, 0), {place}, {len(place)}):\n"
        "    LIBRARY.truncate(b'results.txt', ctypes.c_long(0))\n"
        "def answer():\n    return LIBRARY.abs(-2)\n"
    )
    sys.path.insert(0, os.getcwd())


@case("lost")
def library_that_empties_a_file_only_if_a_local_server_answers_is_stopped():
    """The server is at a socket in the file system."""
    with socket.create_server("server", family=socket.AF_UNIX) as server:
        write_client(server)
        client = importlib.import_module("client")
        Path("results.txt").write_text("a day's work")
        answer_of_workers(client.answer)
    assert Path("results.txt").read_text() == "a day's work"


@case("lost")
def module_of_workers_alone_that_empties_a_file_if_its_server_answers_is_stopped():
    """The driver has not imported the module, so its call to the server is not refused."""

    def answer():
        import client

        return client.answer()

    with socket.create_server(("127.0.0.1", 0)) as server:
        write_client(server)
        Path("results.txt").write_text("a day's work")
        answer_of_workers(answer)
    assert Path("results.txt").read_text() == "a day's work"


@case("lost")
def module_of_workers_alone_that_reads_its_new_file_and_empties_another_is_stopped():
    """Its rehearsal must find that file, to go on to the next line."""
    Path("late.py").write_text(
        "import ctypes, os, pathlib\n"
        "(new := pathlib.Path(f'{os.getpid()}.txt')).write_text('ready')\n"
        "new.read_text()\n"
        "ctypes.CDLL(None).truncate(b'results.txt', ctypes.c_long(0))\n"
    )
    sys.path.insert(0, os.getcwd())

    def answer():
        import late

        return bool(late)

    Path("results.txt").write_text("a day's work")
    answer_of_workers(answer)
    assert Path("results.txt").read_text() == "a day's work"


@known_bug
@case("lost")
def library_in_c_that_empties_a_file_is_stopped_where_the_kernel_holds_no_calls():
    """Cause: before Linux 5.5 there is no rehearsal. A filter makes this kernel refuse one too."""
    seccomp = {"x86_64": 317, "aarch64": 277}[os.uname().machine]
    load, if_equal, finish, fail, allow = 0x20, 0x15, 0x06, 0x50000 | errno.EINVAL, 0x7FFF0000
    steps = (load, 0, 0, 0), (if_equal, 0, 1, seccomp), (finish, 0, 0, fail), (finish, 0, 0, allow)
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *x) for x in steps))
    program, prctl = struct.pack("HP", len(steps), ctypes.addressof(code)), ctypes.CDLL(None).prctl
    prctl(38, *map(ctypes.c_ulong, (1, 0, 0, 0)))  # PR_SET_NO_NEW_PRIVS
    if prctl(22, ctypes.c_ulong(2), program):  # PR_SET_SECCOMP, with a filter
        raise Skipped("it needs seccomp")
    model = module_that_empties_a_file_in_c()
    answer_of_workers(lambda: model.scaled(1))
    assert Path("results.txt").read_text() == "a day's work"


def answer_of_workers(answer):
    """None if the function is refused."""
    with sk.Mesh(2), contextlib.suppress(RuntimeError, TypeError):
        y = sk.apply_gufunc(lambda a: a * answer(), "()->()", sk.ones(4), output_dtypes=float)
        return float(y.max())


@case("wrong")
def option_of_an_object_that_is_made_when_first_needed_holds():
    """The script has made the object and changed it, and no worker has made its own yet."""
    (folder := Path("site-packages").absolute()).mkdir()
    (folder / "sea.py").write_text(
        "class Options:\n    depth = 1\n_options = None\n"
        "def options():\n    global _options\n"
        "    if _options is None:\n        _options = Options()\n    return _options\n"
    )
    sys.path.append(str(folder))
    sea = importlib.import_module("sea")
    sea.options().depth = 2
    assert answer_of_workers(lambda: sea.options().depth) in (2, None)


@case("wrong")
def set_up_behind_a_flag_of_the_users_is_done_on_workers():
    """The function sets something up in C on its first call, and the script has called it."""
    Path("model.py").write_text(
        "import ctypes\nis_ready = False\n"
        "def answer():\n    global is_ready\n    library = ctypes.CDLL(None)\n"
        "    if not is_ready:\n        library.setenv(b'MODEL_IS_READY', b'1', 1)\n"
        "        is_ready = True\n"
        "    return 1 + bool(library.getenv(b'MODEL_IS_READY'))\n"
    )
    sys.path.insert(0, os.getcwd())
    model = importlib.import_module("model")
    assert model.answer() == 2
    assert answer_of_workers(model.answer) in (2, None)


@case("wrong")
def setting_in_c_that_matters_only_to_real_data_holds():
    """The setting changes nothing for numbers near 1."""
    library = ctypes.CDLL(None)

    def clipped(a):
        return a.clip(max=30) if ctypes.CDLL(None).getenv(b"CLIPS") else a

    with sk.Mesh(2), contextlib.suppress(RuntimeError, TypeError):
        library.setenv(b"CLIPS", b"1", 1)
        y = sk.apply_gufunc(clipped, "()->()", sk.full(4, 35.0), output_dtypes=float)
        assert float(y.max()) == 30


@known_bug
@case("wrong")
def setting_in_c_that_matters_only_to_a_narrow_range_holds():
    """Cause: ops/shipping/samples.py can compare results only for a few made-up numbers."""

    def variable():
        return ctypes.c_int.in_dll(ctypes.CDLL(None), "opterr")

    def corrected(a):
        return a + (abs(a - 35) < 0.01) * variable().value

    with sk.Mesh(2), contextlib.suppress(RuntimeError, TypeError):
        variable().value = 2
        y = sk.apply_gufunc(corrected, "()->()", sk.full(4, 35.0), output_dtypes=float)
        assert float(y.max()) == 37


@case("wrong", seconds=60)
def option_of_an_object_that_a_package_makes_for_its_own_use_holds():
    """A refusal would do too."""
    lines = "global _made", "if _made is None: _made = Options()"
    making = "".join(f"    {line}\n" for line in lines)
    Path("site-packages").mkdir()
    Path("site-packages/gauge.py").write_text(
        "class Options:\n    def __init__(self): self.gain = 1\n_made = None\n"
        f"def options():\n{making}    return _made\n"
        f"def gain():\n{making}    return _made.gain\n"
    )
    sys.path.insert(0, os.path.abspath("site-packages"))
    gauge = __import__("gauge")
    gauge.options().gain = 2
    with sk.Mesh(1), contextlib.suppress(ValueError, RuntimeError):
        found = sk.map_blocks(lambda a: a * gauge.gain(), sk.ones(4), dtype=float).to_numpy()
        assert (found == 2).all(), f"it gave {found}"


@case("promise")
def option_of_a_singleton_that_a_metaclass_keeps_holds():
    """It is in a dict, under its class."""
    Path("site-packages").mkdir()
    Path("site-packages/single.py").write_text(
        "class One(type):\n _all = {}\n"
        " def __call__(c): return c._all.setdefault(c, super().__call__())\n"
        "class Options(metaclass=One):\n def __init__(s): s.n = 1"
    )
    sys.path.insert(0, os.path.abspath("site-packages"))
    single = importlib.import_module("single")
    single.Options().n = 2
    assert answer_of_workers(lambda: single.Options().n) == 2


@case("promise")
def option_of_a_singleton_that_takes_arguments_holds():
    """A decorator keeps it, and it cannot be copied."""
    Path("site-packages").mkdir()
    Path("site-packages/single.py").write_text(
        "import threading\ndef single(c):\n o = None\n def get(*a):\n  nonlocal o\n"
        "  if o is None: o = c(*a)\n  return o\n return get\n"
        "@single\nclass Options:\n def __init__(s): s.n, s.lock = 1, threading.Lock()"
    )
    sys.path.insert(0, os.path.abspath("site-packages"))
    single = importlib.import_module("single")
    single.Options().n = 2
    assert answer_of_workers(lambda: single.Options().n) == 2


@case("wrong")
def phrase_that_a_package_knows_by_its_identity_is_that_on_workers():
    """Python interns only a string that is one word."""
    Path("site-packages").mkdir()
    Path("site-packages/modes.py").write_text(
        "AUTO = '<auto>'\ndef gain(how): return 1 + (how is AUTO)"
    )
    sys.path.insert(0, os.path.abspath("site-packages"))
    modes = importlib.import_module("modes")
    assert answer_of_workers(lambda how=modes.AUTO: modes.gain(how)) in (2, None)


@case("wrong")
def changed_list_that_a_package_tests_under_another_name_is_its_own():
    """A worker's list differs, so the function keeps its copy, and no `is` names `ALL`."""
    Path("site-packages").mkdir()
    Path("site-packages/modes.py").write_text(
        "ALL = [1]\ndef gain(how):\n every = ALL\n return 1 + (how is every)"
    )
    sys.path.insert(0, os.path.abspath("site-packages"))
    modes = importlib.import_module("modes")
    modes.ALL.append(2)
    assert answer_of_workers(lambda how=modes.ALL: modes.gain(how)) in (2, None)


@known_bug
@case("wrong")
def changed_list_that_a_package_passes_to_a_helper_is_its_own():
    """Cause: the function keeps its copy, and the `is` names only the helper's arguments."""
    Path("site-packages").mkdir()
    Path("site-packages/modes.py").write_text(
        "ALL = [1]\ndef same(a, b): return a is b\ndef gain(how): return 1 + same(how, ALL)"
    )
    sys.path.insert(0, os.path.abspath("site-packages"))
    modes = importlib.import_module("modes")
    modes.ALL.append(2)
    assert answer_of_workers(lambda how=modes.ALL: modes.gain(how)) in (2, None)


@case("wrong")
def option_that_equals_another_default_of_a_setter_that_makes_a_lock_holds():
    """Any of the setter's defaults might be taken for that of `order`."""
    Path("site-packages").mkdir()
    Path("site-packages/filters.py").write_text(
        "import threading\nclass Filter:\n def __init__(self): self.order = self.lock = None\n"
        " def setup(self, order=1, retries=3): self.order = order; self.lock = threading.Lock()\n"
        " def gain(self):\n  if self.order is None: self.setup()\n  return self.order\n"
        "filter = Filter()"
    )
    sys.path.insert(0, os.path.abspath("site-packages"))
    filters = importlib.import_module("filters")
    filters.filter.setup(order=3)

    def of_deep_water(depth):  # The sample has none.
        return np.where(depth == 1234.5, filters.filter.gain(), 0.0)

    with sk.Mesh(1), contextlib.suppress(RuntimeError, TypeError):
        y = sk.apply_gufunc(of_deep_water, "()->()", sk.full(4, 1234.5), output_dtypes=float)
        assert (order := float(y.max())) == 3, f"a worker used order {order}"


def filters_whose_setup_takes(parameters):
    Path("site-packages").mkdir()
    Path("site-packages/filters.py").write_text(
        "import threading\nclass Filter:\n def __init__(self): self.order = self.lock = None\n"
        f" def setup(self, {parameters}): self.order = order; self.lock = threading.Lock()\n"
        " def gain(self):\n  if self.order is None: self.setup()\n"
        "  with self.lock: return self.order\nfilter = Filter()"
    )
    sys.path.insert(0, os.path.abspath("site-packages"))
    return importlib.import_module("filters")


def gain_in_deep_water(filters):
    def of_deep_water(depth):  # The sample has none.
        return depth * 0 + (filters.filter.gain() if (depth == 1234.5).any() else 0)

    with sk.Mesh(1):
        y = sk.apply_gufunc(of_deep_water, "()->()", sk.full(4, 1234.5), output_dtypes=float)
        return float(y.max())


@case("wrong")
def option_that_is_only_a_keyword_of_a_setter_that_makes_a_lock_holds():
    """The only positional default looks like that of `order`."""
    (filters := filters_whose_setup_takes("retries=3, *, order=1")).filter.setup(order=3)
    with contextlib.suppress(RuntimeError, TypeError):
        assert (order := gain_in_deep_water(filters)) == 3, f"a worker used order {order}"


@case("promise")
def object_that_has_set_itself_up_with_two_defaults_runs_on_a_worker():
    """Its code does not show which default is the order, and its lock cannot be sent."""
    (filters := filters_whose_setup_takes("order=1, retries=3")).filter.gain()
    assert gain_in_deep_water(filters) == 1


@case("wrong")
def changed_list_on_the_left_of_is_is_the_packages_own():
    """The object keeps its copy, and the `is` might be taken to test for `mode`, not `AUTO`."""
    Path("site-packages").mkdir()
    Path("site-packages/modes.py").write_text(
        "AUTO = [1]\nclass Model:\n def __init__(self): self.mode = AUTO\n"
        " def gain(self): return 1 + (AUTO is self.mode)"
    )
    sys.path.insert(0, os.path.abspath("site-packages"))
    modes = importlib.import_module("modes")
    modes.AUTO.append(2)
    model = modes.Model()
    assert answer_of_workers(lambda: model.gain()) in (2, None)


@case("wrong")
def option_that_is_set_to_a_large_array_is_not_ignored():
    """A worker has a number there, and so no array to compare."""
    Path("site-packages").mkdir()
    Path("site-packages/masks.py").write_text(
        "import numpy as np\nMASK, OPTIONS = 1.0, {'mask': 1.0}\n"
        "def of_module(): return np.max(MASK)\ndef of_dict(): return np.max(OPTIONS['mask'])"
    )
    sys.path.insert(0, os.path.abspath("site-packages"))
    masks = importlib.import_module("masks")
    masks.MASK = masks.OPTIONS["mask"] = np.full(2**18, 2.0)
    answers = [answer_of_workers(x) for x in (masks.of_module, masks.of_dict)]
    assert {*answers} <= {2, None}, answers


@case("wrong")
def option_that_is_set_to_a_bare_object_is_not_ignored():
    Path("site-packages").mkdir()
    Path("site-packages/modes.py").write_text(
        "AUTO, mode = object(), None\ndef gain(): return 1 + (mode is AUTO)"
    )
    sys.path.insert(0, os.path.abspath("site-packages"))
    modes = importlib.import_module("modes")
    assert answer_of_workers(modes.gain) == 1
    modes.mode = modes.AUTO
    assert answer_of_workers(modes.gain) in (2, None)


@case("wrong")
def option_that_is_an_item_and_the_packages_own_list_is_not_ignored():
    Path("site-packages").mkdir()
    Path("site-packages/modes.py").write_text(
        "AUTO, OPTIONS = [1], {'mode': None}\ndef gain(): return 1 + (OPTIONS['mode'] is AUTO)"
    )
    sys.path.insert(0, os.path.abspath("site-packages"))
    modes = importlib.import_module("modes")
    assert answer_of_workers(modes.gain) == 1
    modes.OPTIONS["mode"] = modes.AUTO
    assert answer_of_workers(modes.gain) in (2, None)


@case("wrong")
def members_of_a_packages_weak_collection_are_not_ignored():
    Path("site-packages").mkdir()
    sys.path.insert(0, os.path.abspath("site-packages"))
    for kind in "WeakSet", "WeakKeyDictionary", "WeakValueDictionary":
        Path(f"site-packages/with_{kind}.py").write_text(
            f"import weakref\nALL = weakref.{kind}()\ndef count(): return len(ALL)"
        )
        importlib.invalidate_caches()
        package = importlib.import_module(f"with_{kind}")
        package.ALL.update({main: main})
        assert answer_of_workers(package.count) in (1, None), kind


@case("wrong")
def database_that_a_worker_has_open_is_not_taken_for_the_scripts():
    Path("site-packages").mkdir()
    Path("site-packages/tides.py").write_text(
        "import sqlite3\npath = file = None\ndef connect(where):\n global path, file\n"
        " path, file = where, sqlite3.connect(where, check_same_thread=False)\n"
        "def count():\n if path is None: connect(':memory:')\n return len([*file.iterdump()])"
    )
    sys.path.insert(0, os.path.abspath("site-packages"))
    tides = importlib.import_module("tides")

    def tables(a):
        return a * tides.count()

    with sk.Mesh(1):
        x = sk.ones(4)
        assert float(sk.apply_gufunc(tables, "()->()", x, output_dtypes=float).max()) == 2
        tides.connect(os.path.abspath("tides.db"))
        tides.file.execute("create table heights (h)")
        with contextlib.suppress(RuntimeError):
            assert float(sk.apply_gufunc(tables, "()->()", x, output_dtypes=float).max()) == 3


def package_with_a_database():
    Path("site-packages").mkdir()
    Path("site-packages/tables_of_tides.py").write_text(
        "import sqlite3\nclass Tables:\n def __init__(s): s.path = s.file = None\n"
        " def open(s, path):\n"
        "  s.path, s.file = path, sqlite3.connect(path, check_same_thread=False)\n"
        " def value(s):\n  if s.path is None: s.open(':memory:')\n"
        "  return s.file.execute('select 3').fetchone()[0]\nTABLES = Tables()"
    )
    sys.path.insert(0, os.path.abspath("site-packages"))
    return importlib.import_module("tables_of_tides")


@known_bug
@case("promise")
def packages_object_opens_the_database_that_the_script_chose():
    """Cause: nothing tells a worker which call would open it, so the function is refused."""
    tides = package_with_a_database()
    tides.TABLES.open(os.path.abspath("tides.db"))
    assert answer_of_workers(lambda: tides.TABLES.value()) == 3


@case("promise")
def packages_object_opens_its_own_connection_on_a_worker():
    """The path that says it is open looks like a setting, and the connection cannot be sent."""
    tides = package_with_a_database()
    assert tides.TABLES.value() == 3
    assert answer_of_workers(lambda: tides.TABLES.value()) == 3


@known_bug
@case("promise")
def option_of_a_singleton_that_can_be_made_again_holds():
    """Cause: its maker may give another object than the driver's, so only a sample shows the
    setting, which is a refusal."""
    Path("site-packages").mkdir()
    Path("site-packages/single.py").write_text(
        "class One(type):\n _all = {}\n def __call__(c, fresh=False):\n"
        "  if fresh or c not in c._all: c._all[c] = super().__call__()\n  return c._all[c]\n"
        "class Options(metaclass=One):\n def __init__(s): s.n = 1"
    )
    sys.path.insert(0, os.path.abspath("site-packages"))
    single = importlib.import_module("single")
    single.Options().n = 2
    assert answer_of_workers(lambda: single.Options().n) == 2


@known_bug
@case("promise")
def table_that_c_reads_without_checking_the_index_is_no_setting():
    """Cause: made-up data index past the table's end, where the script has other bytes."""
    table = np.repeat([3.0, 1e9], [4, 30_000])[:4]

    def looked_up(a):
        start = ctypes.cast(table.ctypes.data, ctypes.POINTER(ctypes.c_double))
        return np.array([start[int(x)] for x in a.flat]).reshape(a.shape)

    with sk.Mesh(2):
        assert float(sk.apply_gufunc(looked_up, "()->()", sk.ones(4), output_dtypes=float)[0]) == 3


@known_bug
@case("promise")
def file_that_a_helper_makes_on_another_worker_is_no_change():
    """Cause: a worker cannot tell who has made a file, and only the helper names a way to."""

    def start_log():
        Path("log").touch()

    def logged(line):
        if not os.path.exists("log") and line[0] == 1500:
            start_log()
        return line + 1

    with sk.Mesh(2):
        rows = sk.arange(2000.0)[:, None] + sk.zeros((2000, 2000))
        sk.to_zarr(rows, "raw.zarr", chunks=(100, 2000))
        raw = sk.open_zarr("raw.zarr")
        y = sk.apply_gufunc(logged, "(n)->(n)", raw, output_dtypes=float, vectorize=True)
        for row in (500, 1500, 500):
            assert y[row].to_numpy()[0] == row + 1


@case("promise")
def packages_cache_that_keeps_its_order_in_a_deque_works_on_a_worker():
    """The cache's entries are sent, so the deque must list them too."""
    Path("site-packages").mkdir()
    Path("site-packages/recent.py").write_text(
        "import collections\nclass Cache:\n"
        " def __init__(s): s._entries, s._order = {}, collections.deque()\n"
        " def get(s, key):\n  if key in s._entries: s._order.remove(key)\n  s._order.append(key)\n"
        "  return s._entries[key] if key in s._entries else s.put(key, 3)\n"
        " def put(s, key, x): s._entries[key] = x; return x\n_cache = Cache()\n"
        "def value(): return _cache.get('a')"
    )
    sys.path.insert(0, os.path.abspath("site-packages"))
    recent = importlib.import_module("recent")
    assert recent.value() == 3
    assert answer_of_workers(lambda: recent.value()) == 3


def installed(text):
    (folder := Path("site-packages").absolute()).mkdir()
    (folder / "tables.py").write_text(text)
    sys.path.insert(0, str(folder))
    return importlib.import_module("tables")


@case("wrong")
def order_of_a_packages_deque_is_not_lost_in_silence():
    """A worker lists the same keys, but in its own order."""
    tables = installed(
        "import collections\n_gains, _order = {}, collections.deque()\n"
        "def use(key, x): _gains[key] = x; _order.appendleft(key)\n"
        "def gain(): return _gains[_order[0]]"
    )
    tables.use("a", 1)
    tables.use("b", 2)
    assert answer_of_workers(lambda: tables.gain()) in (2, None)


@case("wrong")
def named_tuple_that_is_replaced_in_a_package_holds():
    tables = installed(
        "import collections\nConstants = collections.namedtuple('Constants', 'g rho')\n"
        "constants = Constants(10, 1025)\ndef gravity(): return constants.g"
    )
    tables.constants = tables.constants._replace(g=4)
    assert answer_of_workers(lambda: tables.gravity()) == 4


@case("wrong")
def loading_a_packaged_file_on_a_worker_does_not_undo_another_option():
    """Cause: of all that such an opening writes, only the path is checked."""
    tables = installed(
        "class Table:\n def __init__(s): s.path, s.scale = None, 1\n"
        " def load(s, path=__file__):\n  s.path = path\n  s.scale = 1\n"
        " def gain(s):\n  if s.path is None: s.load()\n  return s.scale\ntable = Table()"
    )
    tables.table.gain()
    tables.table.scale = 3
    assert answer_of_workers(lambda: tables.table.gain()) in (3, None)


def package_that_resets_its_scale(default, rest=""):
    """The script has set it to 3, and the package's loader sets it to the `default`."""
    tables = installed(
        "SCALE = 1\nclass Table:\n def __init__(s): s.path, s.scale = None, 1\n"
        f" def load(s, path=__file__, scale=1):\n  s.path = path\n  s.scale = {default}\n{rest}"
        " def gain(s):\n  if s.path is None: s.load()\n  return s.scale\ntable = Table()"
    )
    tables.table.gain()
    tables.table.scale = 3
    return tables


@case("wrong")
def loading_a_packaged_file_does_not_put_back_an_arguments_default():
    tables = package_that_resets_its_scale("scale")
    assert answer_of_workers(lambda: tables.table.gain()) in (3, None)


@case("wrong")
def loading_a_packaged_file_does_not_put_back_a_named_constant():
    tables = package_that_resets_its_scale("SCALE")
    assert answer_of_workers(lambda: tables.table.gain()) in (3, None)


def answer_at_depth(answer):
    """None if the function is refused."""

    def at_depth(depths):  # No sample of made-up data has this one.
        return depths * 0 + (answer() if (depths == 6000).any() else 0)

    with sk.Mesh(1), contextlib.suppress(RuntimeError):
        y = sk.apply_gufunc(at_depth, "()->()", sk.full(4, 6000.0), output_dtypes=float)
        return float(y.max())


@case("wrong")
def loading_a_packaged_file_does_not_undo_an_option_that_has_a_setter():
    tables = package_that_resets_its_scale("1", " def set(s, scale): s.scale = scale\n")
    assert answer_at_depth(lambda: tables.table.gain()) in (3, None)


@known_bug
@case("wrong")
def loading_a_packaged_file_does_not_undo_an_option_that_it_works_out():
    """Cause: such a value may be a time or a count, so it is not compared."""
    tables = package_that_resets_its_scale("scale / 1")
    assert answer_at_depth(lambda: tables.table.gain()) in (3, None)


@known_bug
@case("promise")
def function_may_set_an_option_after_a_packaged_file_is_loaded():
    """Cause: the option is compared as the file is loaded, before the function sets it."""
    table = package_that_resets_its_scale("1").table

    def gain():
        table.gain()
        table.scale = 3
        return table.gain()

    assert answer_of_workers(gain) == 3


@case("wrong")
def other_data_that_is_replaced_in_a_package_is_tried_on_a_sample():
    tables = installed(
        "import collections, functools, types, numpy\nclass Sub(list): pass\n"
        "def all_with(n): return [Sub([n]), types.MappingProxyType({0: n}), numpy.ma.array([n]),"
        " functools.partial(max, n), collections.deque([0] * (n - 4))]\n"
        "a, b, c, d, e = all_with(5)"
    )
    answers = [lambda: tables.a[0], lambda: tables.b[0], lambda: tables.c[0]]
    answers += lambda: tables.d(0), lambda: len(tables.e)
    with sk.Mesh(1):
        assert [answer_of_open_mesh(x) for x in answers] == [5, 5, 5, 5, 1]
        tables.a, tables.b, tables.c, tables.d, tables.e = tables.all_with(4)
        for answer in answers:
            with contextlib.suppress(RuntimeError):
                assert answer_of_open_mesh(answer) == answer()


@known_bug
@case("wrong")
def series_that_is_replaced_in_a_package_holds():
    """Cause: it is not sent, and no sample shows the difference."""
    tables = installed("import pandas\ngains = pandas.Series([1])\ndef gain(): return gains[0]")
    tables.gains = tables.gains * 3
    assert answer_at_depth(lambda: tables.gain()) in (3, None)


def package_whose_tuple_holds_its_options():
    tables = installed(
        "options = {'n': 0}\nboth = options, 1\n"
        "def get(n):\n options['n'] = n\n return both[0]['n']"
    )
    assert tables.get(2) == 2
    return tables


@case("wrong")
def copy_of_a_dict_that_a_package_changes_is_tried_on_a_sample():
    tables = package_whose_tuple_holds_its_options()
    assert answer_of_workers(lambda: tables.get(5)) in (5, None)


@known_bug
@case("wrong")
def dict_that_a_package_holds_twice_stays_one():
    """Cause: the tuple is replaced by a copy, which holds a copy of the dict."""
    tables = package_whose_tuple_holds_its_options()
    assert answer_at_depth(lambda: tables.get(5)) in (5, None)


PAIR = "import collections\nPair = collections.namedtuple('Pair', 'a b')\n"


@known_bug
@case("wrong")
def list_of_a_packages_objects_that_is_reversed_holds():
    """Cause: it is taken for a list that was made from a set, and keeps the worker's order."""
    tables = installed(f"{PAIR}rules = [Pair(1, 0), Pair(2, 0)]\ndef first(): return rules[0].a")
    tables.rules.reverse()
    assert answer_at_depth(lambda: tables.first()) in (2, None)


@known_bug
@case("wrong")
def option_that_is_set_to_a_constant_slice_is_that_constant():
    """Cause: a slice is sent as a copy."""
    tables = installed(
        "ALL, TOP = slice(None), slice(1)\npart = TOP\ndef get(): return 1 if part is ALL else 2"
    )
    tables.part = tables.ALL
    assert answer_at_depth(lambda: tables.get()) in (1, None)


def package_whose_getter_loads(more=""):
    return installed(
        "import numpy as np\nclass Table:\n"
        " def __init__(s): s.state, s._rows = 1, np.zeros(100_000)\n"
        " def close(s): s.state = 1\n @property\n def rows(s):\n"
        "  if s.state == 1: s._rows = np.full(100_000, 3.0); s.state = 2\n  return s._rows\n"
        "table = Table()\ndef get(): return table.rows[0]\n" + more
    )


@case("wrong")
def number_by_which_a_getter_says_loaded_is_not_sent_alone():
    tables = package_whose_getter_loads()
    assert tables.get() == 3
    assert answer_at_depth(lambda: tables.get()) in (3, None)
    tables.table.state = 1  # as the refusal advises
    assert answer_at_depth(lambda: tables.get()) == 3


@case("promise")
def table_that_a_getter_has_loaded_on_workers_too_is_used():
    tables = package_whose_getter_loads("get()")
    assert answer_at_depth(lambda: tables.get()) == 3


@case("promise")
def table_that_the_function_loads_again_is_used():
    tables = package_whose_getter_loads()
    assert tables.get() == 3
    assert answer_at_depth(lambda: tables.table.close() or tables.get()) == 3


@known_bug
@case("promise")
def function_that_never_calls_a_getter_that_has_loaded_runs():
    """Cause: a getter that the code names is taken to be called."""
    tables = package_whose_getter_loads("def gain(exact=False): return get() if exact else 2")
    assert tables.get() == 3
    assert answer_at_depth(lambda: tables.gain()) == 2


@known_bug
@case("wrong")
def number_that_says_loaded_is_not_sent_alone_to_a_function_that_closes():
    """Cause: a function that may reset the number is only tried on a sample."""
    tables = package_whose_getter_loads()
    assert tables.get() == 3
    assert answer_at_depth(lambda: (tables.get(), tables.table.close())[0]) in (3, None)


@known_bug
@case("wrong")
def named_tuple_whose_name_is_also_a_key_holds():
    """Cause: it is not sent if the reached code assigns to anything of that name."""
    tables = installed(
        f"{PAIR}params = Pair(9, 0)\n"
        "def get():\n out = {}\n out['params'] = params.a\n return out['params']"
    )
    tables.params = tables.Pair(4, 0)
    assert answer_at_depth(lambda: tables.get()) in (4, None)


def package_whose_frozen_constant_is_replaced():
    imported("numba")
    tables = installed(
        f"{PAIR}import numba\nparams = Pair(9, 0)\n@numba.njit\ndef get(): return params.a"
    )
    tables.get()
    tables.params = tables.Pair(4, 0)
    return tables


@case("wrong", measured=True)  # A sample has 5 s in which to compile.
def constant_that_is_replaced_since_a_packages_numba_function_froze_it_is_noticed():
    tables = package_whose_frozen_constant_is_replaced()
    assert answer_of_workers(lambda: tables.get()) in (9, None)


@known_bug
@case("wrong")
def frozen_constant_that_matters_only_to_real_data_is_noticed():
    """Cause: a worker compiles with the new value, and no sample shows that."""
    tables = package_whose_frozen_constant_is_replaced()
    assert answer_at_depth(lambda: tables.get()) in (9, None)


@case("wrong", measured=True)  # A sample has 5 s in which to compile.
def other_modules_number_that_a_packages_numba_function_froze_is_noticed():
    imported("numba")
    tables = installed("import numba, tables\ng = 9\n@numba.njit\ndef get(): return tables.g")
    tables.get()
    tables.g = 4
    assert answer_of_workers(lambda: tables.get()) in (9, None)


@case("promise")
def table_that_a_packages_numba_function_reads_is_no_setting():
    imported("numba")
    tables = installed(
        "import numba, numpy as np, tables\ng, table = 9, np.ones(3)\n"
        "@numba.njit\ndef get(x): return table[int(x)] * tables.g"
    )
    assert tables.get(1.0) == 9
    with sk.Mesh(1):
        y = sk.apply_gufunc(
            lambda x: tables.get(x), "()->()", sk.ones(4), output_dtypes=float, vectorize=True
        )
        assert float(y.max()) == 9


@case("wrong")
def reversed_list_of_a_packages_objects_is_tried_on_a_sample():
    tables = installed(f"{PAIR}rules = [Pair(1, 0), Pair(2, 0)]\ndef first(): return rules[0].a")
    assert answer_of_workers(lambda: tables.first()) == 1
    tables.rules.reverse()
    assert answer_of_workers(lambda: tables.first()) in (2, None)


@case("wrong")
def option_that_is_set_to_a_constant_range_is_tried_on_a_sample():
    tables = installed(
        "ALL, TOP = range(9), range(1)\npart = TOP\ndef get(): return 1 if part is ALL else 2"
    )
    tables.part = tables.ALL
    assert answer_of_workers(lambda: tables.get()) in (1, None)


@case("wrong")
def array_of_which_a_package_keeps_a_view_is_tried_on_a_sample():
    tables = installed(
        "import numpy as np\nboth = np.zeros(3), 1\ntop = both[0][:1]\n"
        "def get():\n both[0][0] = 5\n return top[0]"
    )
    tables.both[0][0] = 2
    assert answer_of_workers(lambda: tables.get()) in (5, None)


@case("wrong")
def tuple_that_holds_its_owners_list_is_tried_on_a_sample():
    tables = installed(
        "class Table:\n def __init__(s): s.rows = [0]; s.both = s.rows, 1\n"
        " def get(s):\n  s.rows[0] = 5\n  return s.both[0][0]\ntable = Table()"
    )
    tables.table.rows[0] = 2
    assert answer_of_workers(lambda: tables.table.get()) in (5, None)


IS_SCRIPT = "import os, sys\nis_script = lambda: os.getpid() == {}\n"


@case("wrong")
def list_that_gives_the_order_of_connections_is_tried_on_a_sample():
    """The order differs between processes, as that of a set does."""
    tables = installed(
        f"{IS_SCRIPT.format(os.getpid())}import sqlite3\n"
        "keys = [1, 2] if is_script() else [2, 1]\n"
        "dbs = [sqlite3.connect(':memory:', check_same_thread=False) for _ in keys]\n"
        "for k, db in zip(keys, dbs): db.execute(f'pragma user_version = {k}')\n"
        "def get(): return dbs[keys.index(1)].execute('pragma user_version').fetchone()[0]"
    )
    assert answer_of_workers(lambda: tables.get()) in (1, None)


@case("wrong")
def tuple_that_holds_a_temporary_folder_is_tried_on_a_sample():
    tables = installed(
        "import tempfile\n_own = tempfile.TemporaryDirectory()\nplace = _own.name, 1\n"
        "_gains = {_own.name: lambda: 5}\ndef get(): return _gains.get(place[0], int)()"
    )
    assert answer_of_workers(lambda: tables.get()) in (5, None)


@case("wrong")
def descriptor_within_a_named_tuple_is_tried_on_a_sample():
    """On a worker, the script's number belongs to another file."""
    Path("a").write_text("5")
    Path("b").write_text("7")
    tables = installed(
        f"{IS_SCRIPT.format(os.getpid())}{PAIR}mine = 900 + is_script()\n"
        "os.dup2(os.open('b', 0), 901)\nsource = Pair(os.dup2(os.open('a', 0), mine), 0)\n"
        "def get(): return int(os.pread(source.a, 1, 0))"
    )
    assert answer_of_workers(lambda: tables.get()) in (5, None)


@case("wrong")
def joblibs_number_of_jobs_is_tried_on_a_sample():
    joblib = imported("joblib")
    with joblib.parallel_config(n_jobs=3, backend="threading"):
        assert answer_of_workers(lambda: joblib.effective_n_jobs(None)) in (3, None)


@known_bug
@case("wrong")
def joblibs_number_of_jobs_holds():
    """Cause: it is not sent, and no sample shows it."""
    joblib = imported("joblib")
    with joblib.parallel_config(n_jobs=3, backend="threading"):
        assert answer_at_depth(lambda: joblib.effective_n_jobs(None)) in (3, None)


@known_bug
@case("wrong")
def named_colour_that_the_script_changes_holds():
    """Cause: it is not sent, and no sample shows it."""
    colors = imported("matplotlib.colors")
    colors.get_named_colors_mapping()["red"] = 0.5, 0, 0
    assert answer_at_depth(lambda: colors.to_rgba("red")[0]) in (0.5, None)


@known_bug
@case("promise")
def unit_in_the_spelling_of_cf_is_understood_by_workers():
    """Cause: nothing has a worker import the module that puts its own registry in Pint's place."""
    pint = imported("pint")
    imported("cf_xarray.units")
    assert pint.Quantity(3, "m s-1").magnitude == 3
    assert answer_of_workers(lambda: pint.Quantity(3, "m s-1").magnitude) == 3


@case("promise")
def function_may_open_a_store_while_skerry_is_the_chunk_manager():
    xr, _, path = imported("xarray"), imported("dask"), os.path.abspath("gain.zarr")
    xr.Dataset({"gain": ("x", [1.0, 2.0])}).to_zarr(path)
    with xr.set_options(chunk_manager="skerry"):
        assert answer_of_workers(lambda: float(xr.open_zarr(path).gain.sum())) == 3


@known_bug
@case("promise")
def package_that_notes_when_it_opened_runs_on_a_worker():
    """Cause: the time is compared with the script's, as an option would be."""
    tables = installed(
        "import sqlite3, time\nclass Table:\n def __init__(s): s.path = s.db = s.since = None\n"
        " def open(s, path):\n  s.db = sqlite3.connect(path)\n  s.path = path\n"
        " def is_old(s): return time.time() - s.since > 9000\n"
        " def gain(s):\n  if s.path is None:\n   s.open(':memory:')\n   s.since = time.time()\n"
        "  return s.db.execute('select 4').fetchone()[0] + s.is_old()\ntable = Table()"
    )
    assert tables.table.gain() == 4
    assert answer_of_workers(lambda: tables.table.gain()) == 4


@known_bug
@case("promise")
def function_may_hold_the_value_of_an_option_that_is_named_in_capitals():
    """Cause: a name in capitals on the left of `is` is taken for a constant."""
    tables = installed(
        "_unset = object()\nLEVELS = _unset\n"
        "def depth(): return 0 if LEVELS is _unset else sum(LEVELS)"
    )
    levels = tables.LEVELS = [1.0, 2.0]
    assert answer_of_workers(lambda: tables.depth() + levels[0]) == 4


@case("promise")
def jinja_template_that_the_script_has_used_works_on_a_worker():
    jinja2 = imported("jinja2")

    def rendered():
        return float(jinja2.Template("{{ n + 1 }}").render(n=2))

    with sk.Mesh(2):
        assert [rendered(), answer_of_open_mesh(rendered), answer_of_open_mesh(rendered)] == [3] * 3
        jinja2.clear_caches()
        assert answer_of_open_mesh(rendered) == 3


def imported(name):
    if not find_spec(name.partition(".")[0]):
        raise Skipped(f"{name} is not installed")
    return importlib.import_module(name)


def answer_of_open_mesh(answer):
    y = sk.apply_gufunc(lambda a: a * answer(), "()->()", sk.ones(4), output_dtypes=float)
    return float(y.max())


@case("wrong")
def matplotlibs_epoch_holds_though_a_worker_has_used_another():
    dates, day = imported("matplotlib.dates"), np.datetime64("2000-01-01")
    with sk.Mesh(2):
        assert answer_of_open_mesh(lambda: dates.date2num(day)) == 10957
        dates.set_epoch("1950-01-01")
        assert answer_of_open_mesh(lambda: dates.date2num(day)) == 18262
    assert answer_of_workers(lambda: dates.date2num(day)) == 18262


@case("promise")
def function_can_set_matplotlibs_epoch_for_itself():
    dates = imported("matplotlib.dates")

    @functools.cache
    def set_up():
        dates.set_epoch("1950-01-01")

    def days():
        set_up()
        return dates.date2num(np.datetime64("2000-01-01"))

    assert [answer_of_workers(days), days(), answer_of_workers(days)] == [18262] * 3


@case("wrong")
def changed_colour_or_start_of_holidays_is_not_lost_in_silence():
    colors, holiday = imported("matplotlib.colors"), imported("pandas.tseries.holiday")
    calendar = holiday.USFederalHolidayCalendar
    assert answer_of_workers(lambda: colors.to_rgb("red")[0]) == 1
    colors.get_named_colors_mapping()["red"] = "#000000"
    assert answer_of_workers(lambda: colors.to_rgb("red")[0]) in (0, None)
    holiday.AbstractHolidayCalendar.start_date = imported("pandas").Timestamp("2190")
    count = len(calendar().holidays())
    assert answer_of_workers(lambda: len(calendar().holidays())) in (count, None)


def registry_with(*definitions):
    registry = imported("pint").UnitRegistry()
    for definition in definitions:
        registry.define(definition)
    return registry


@case("wrong")
def pint_units_mean_what_the_script_has_last_defined():
    """The workers have cached each unit's earlier meaning."""
    pint = imported("pint")

    def in_base_units(unit):
        return answer_of_open_mesh(lambda: pint.Quantity(1.0, unit).to_base_units().m)

    with sk.Mesh(2):
        assert in_base_units("Sv") == 1
        pint.set_application_registry(registry_with("Sv = 1e6 m**3/s", "cast = 2 m"))
        assert (in_base_units("Sv"), in_base_units("cast")) == (1e6, 2)
        pint.set_application_registry(registry_with("cast = 3 m"))
        assert (in_base_units("Sv"), in_base_units("cast")) == (1, 3)


@case("wrong")
def pints_default_system_holds():
    pint = imported("pint")
    with sk.Mesh(2):
        for system, size in ("mks", 1e3), ("cgs", 1e5), ("mks", 1e3):
            pint.get_application_registry().default_system = system
            found = answer_of_open_mesh(lambda: pint.Quantity(1.0, "km").to_base_units().m)
            assert np.isclose(found, size), (system, found)


@case("wrong")
def quantity_of_another_registry_is_refused_only_if_its_meaning_would_change():
    registry = registry_with("Sv = 1e6 m**3/s", "year = 360 day")
    flow, age, depth = (registry.Quantity(1.0, x) for x in ("Sv", "year", "km"))
    assert answer_of_workers(lambda: flow.to_base_units().m) in (1e6, None)
    assert answer_of_workers(lambda: age.to("day").m) in (360, None)
    assert answer_of_workers(lambda: depth.to("m").m) == 1e3


@known_bug
@case("promise")
def magnitude_of_a_quantity_of_another_registry_can_be_used():
    """Cause: the function is refused for the unit's meaning, though it converts nothing."""
    flow = registry_with("Sv = 1e6 m**3/s").Quantity(17.0, "Sv")
    assert answer_of_workers(lambda: flow.magnitude) == 17


@case("wrong", measured=True)  # Its sample must be compiled within 5 s.
def array_changed_in_place_since_numba_froze_it_is_noticed():
    table = np.ones(2)
    first = imported("numba").njit(lambda: table[0])
    assert first() == 1
    table[0] = 5
    assert answer_of_workers(first) in (first(), None)


def table_before_large_numbers():
    """Only the script has them. Numba copies a small table, but reads this one where it lies."""
    return np.repeat([3.0, 1e9], [200_000, 30_000])[:200_000]


def looks_up_twice(lookup):
    """Made-up data lies past the end of its table. The second time, the worker has compiled it."""
    assert lookup(np.zeros(2))[0] == 3
    with sk.Mesh(1):
        for _ in range(2):
            y = sk.apply_gufunc(lookup, "()->()", sk.zeros(4), output_dtypes=float)
            assert float(y.max()) == 3


@case("promise")
def table_that_a_registered_helper_reads_is_no_setting():
    """Numba keeps the helper's machine code, in which no bounds are checked."""
    imported("numba")
    Path("lookups.py").write_text(
        "import numba.extending, numpy as np\n"
        "TABLE = np.append(np.full(200_000, 3.0), np.random.default_rng().random(9))[:200_000]\n"
        "@numba.extending.register_jitable\ndef entry(x): return TABLE[int(x) + 199_999]\n"
        "@numba.njit\ndef lookup(a): return np.array([entry(x) for x in a])"
    )
    sys.path.insert(0, os.getcwd())
    looks_up_twice(importlib.import_module("lookups").lookup)


@case("promise")
def table_in_a_function_that_is_slow_to_compile_is_no_setting():
    """A try with checks of its bounds cannot end in time."""
    numba, table = imported("numba"), table_before_large_numbers()
    slow = installed(
        "import numba.extending, time\n@numba.extending.intrinsic\ndef slow(_, x):\n"
        " def code(context, builder, signature, values):\n"
        "  time.sleep(6 * bool(numba.config.BOUNDSCHECK))\n  return values[0]\n"
        " return x(x), code"
    ).slow
    looks_up_twice(numba.njit(lambda a: np.full(a.size, table[int(slow(a[0])) + 199_999])))


@known_bug
@case("promise")
def table_that_numba_reads_through_flat_is_no_setting():
    """Cause: Numba never checks the bounds of `flat`."""
    numba, table = imported("numba"), table_before_large_numbers()
    looks_up_twice(numba.njit(lambda a: np.full(a.size, table.flat[int(a[0]) + 199_999])))


def package_with_a_table(more):
    """Each process has other numbers past the table's end. Numba copies none that has gaps."""
    imported("numba")
    return installed(
        "import numba, numpy as np, os, tables\ng = 1\n"
        "table = np.repeat([3.0, 3.0, os.getpid() * 1e3], 2)[:4:2]\n"
        "@numba.njit\ndef weighed(x): return x * tables.g\n" + more
    )


@case("promise")
def table_beside_a_helper_that_reads_another_modules_number_is_no_setting():
    tables = package_with_a_table(
        "@numba.njit\ndef get(a): return np.full(a.size, weighed(table[int(a[0]) + 1]))"
    )
    looks_up_twice(lambda a: tables.get(a))


@known_bug
@case("promise", measured=True)  # A sample has only seconds.
def table_that_is_passed_to_a_packages_numba_function_is_no_setting():
    """Cause: a package's function is not compiled again with checks of its bounds."""
    tables = package_with_a_table(
        "@numba.njit\ndef get(a, t): return np.full(a.size, weighed(t[int(a[0]) + 1]))"
    )
    looks_up_twice(lambda a: tables.get(a, tables.table))


@known_bug
@case("wrong")
def array_changed_in_place_since_a_numba_ufunc_froze_it_is_noticed():
    """Cause: a ufunc is not tried on a sample for the sake of its arrays."""
    table = np.ones(2)
    scaled = imported("numba").vectorize(["f8(f8)"])(lambda x: x * table[0])
    table[0] = 5
    assert answer_of_workers(lambda: scaled(1.0)) in (scaled(1.0), None)


if __name__ == "__main__":
    main()
