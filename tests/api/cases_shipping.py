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
import tempfile
from importlib.util import find_spec
from pathlib import Path

import numpy as np
import pytest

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
        Path("calibration.txt").write_text("1")
        y = sk.apply_gufunc(calibrated, "(n)->(n)", raw, output_dtypes=float, vectorize=True)
        for row in (500, 501, 1500, 500):
            assert y[row].to_numpy()[0] == row + 1
            Path("calibration.txt").write_text("1")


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
        y[501].to_numpy()
        first = y[500:503].to_numpy()[0, 0]
        write(2.0)
        return first

    write(1.0)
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
    """A function needs its module's shared library, and importing the module again
    has the library empty a file."""
    model = module_that_empties_a_file_in_c()
    with sk.Mesh(2), contextlib.suppress(RuntimeError):
        sk.apply_gufunc(model.scaled, "()->()", sk.ones(4)).to_numpy()
    assert Path("results.txt").read_text() == "a day's work"


@case("wrong")
def row_that_an_imported_module_appends_is_not_repeated():
    """A function needs its module's shared library, and importing the module again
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


@case("wrong")
def change_in_a_server_is_noticed_if_every_line_has_asked_it():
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


@case("lost")
def library_in_c_that_empties_a_file_is_stopped_where_the_kernel_holds_no_calls():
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


@case("wrong")
def setting_in_c_that_matters_only_to_a_narrow_range_holds():

    def variable():
        return ctypes.c_int.in_dll(ctypes.CDLL(None), "opterr")

    def corrected(a):
        return a + (abs(a - 35) < 0.01) * variable().value

    with sk.Mesh(2), contextlib.suppress(RuntimeError, TypeError):
        variable().value = 2
        y = sk.apply_gufunc(corrected, "()->()", sk.full(4, 35.0), output_dtypes=float)
        assert float(y.max()) == 37


@case("promise")
def table_that_c_reads_without_checking_the_index_is_no_setting():
    table = np.repeat([3.0, 1e9], [4, 30_000])[:4]

    def looked_up(a):
        start = ctypes.cast(table.ctypes.data, ctypes.POINTER(ctypes.c_double))
        return np.array([start[int(x)] for x in a.flat]).reshape(a.shape)

    with sk.Mesh(2):
        assert float(sk.apply_gufunc(looked_up, "()->()", sk.ones(4), output_dtypes=float)[0]) == 3


@case("promise")
def file_that_a_helper_makes_on_another_worker_is_no_change():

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


@case("wrong")
def joblibs_number_of_jobs_holds():
    joblib = imported("joblib")
    with joblib.parallel_config(n_jobs=3, backend="threading"):
        assert answer_of_workers(lambda: joblib.effective_n_jobs(None)) == 3


@case("wrong")
def named_colour_that_the_script_changes_holds():
    colors = imported("matplotlib.colors")
    colors.get_named_colors_mapping()["red"] = 0.5, 0, 0
    assert answer_of_workers(lambda: colors.to_rgba("red")[0]) == 0.5


@case("promise")
def unit_in_the_spelling_of_cf_is_understood_by_workers():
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
    with sk.Mesh(2, audit=0):  # The audit would fix the script's own epoch, by using it.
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
    """The second time, the worker has compiled it."""
    assert lookup(np.zeros(2))[0] == 3
    with sk.Mesh(1):
        for _ in range(2):
            y = sk.apply_gufunc(lookup, "()->()", sk.zeros(4), output_dtypes=float)
            assert float(y.max()) == 3


@case("promise")
def table_that_numba_reads_through_flat_is_no_setting():
    numba, table = imported("numba"), table_before_large_numbers()
    looks_up_twice(numba.njit(lambda a: np.full(a.size, table.flat[int(a[0]) + 199_999])))


@case("wrong")
def array_changed_in_place_since_a_numba_ufunc_froze_it_is_noticed():
    table = np.ones(2)
    scaled = imported("numba").vectorize(["f8(f8)"])(lambda x: x * table[0])
    table[0] = 5
    assert answer_of_workers(lambda: scaled(1.0)) in (scaled(1.0), None)


@case("wrong")
def change_to_a_listed_packages_insides_is_refused_by_a_whole_audit_and_sent_by_setup():
    """It touches one line in 4,000, which a sample would miss."""
    import colorsys

    def hue(line):
        return line + (colorsys.hls_to_rgb(0.25, 0.5, 1)[0] if line[0] == 1234 else 0)

    def change():
        colorsys.ONE_THIRD = 0.3

    def found(**options):
        with sk.Mesh(2, **options):
            rows = sk.arange(4000.0)[:, None] + sk.zeros((4000, 1000))
            y = sk.apply_gufunc(hue, "(n)->(n)", rows, output_dtypes=float, vectorize=True)
            return y.persist()[:, 0].to_numpy()[1234]

    change()
    with pytest.raises(RuntimeError, match="setup="):
        found(audit="all")
    assert found(setup=change) == hue(np.full(1, 1234.0))[0]


@case("wrong")
def change_to_a_listed_packages_insides_that_is_undone_before_the_read_is_noticed():
    import colorsys

    def hue(line):
        return line + colorsys.hls_to_rgb(0.25, 0.5, 1)[0]

    with sk.Mesh(2), contextlib.suppress(RuntimeError):
        usual, colorsys.ONE_THIRD = colorsys.ONE_THIRD, 0.3
        y = sk.apply_gufunc(hue, "(n)->(n)", sk.zeros((8, 6)), output_dtypes=float)
        wanted, colorsys.ONE_THIRD = hue(0.0), usual
        assert (found := y.to_numpy()[0, 0]) == wanted, found


@case("wrong")
def patch_round_a_call_is_refused_for_a_function_that_was_imported_by_name():
    from colorsys import hls_to_rgb
    from unittest import mock

    def hue(line):
        return line + hls_to_rgb(0.25, 0.5, 1)[0]

    with sk.Mesh(2, audit=0):
        with mock.patch("colorsys.ONE_THIRD", 0.3):
            y = sk.apply_gufunc(hue, "(n)->(n)", sk.zeros((8, 6)), output_dtypes=float)
        with pytest.raises(RuntimeError, match=r"colorsys.ONE_THIRD has changed.*setup="):
            y.to_numpy()


@case("wrong")
def passing_change_to_a_listed_packages_insides_is_refused_by_persist():
    import colorsys

    def hue(line):
        return line + colorsys.hls_to_rgb(0.25, 0.5, 1)[0]

    with sk.Mesh(2), pytest.raises(RuntimeError, match="setup="):
        colorsys.ONE_THIRD = 0.3
        sk.apply_gufunc(hue, "(n)->(n)", sk.zeros((8, 6)), output_dtypes=float).persist()


@case("wrong")
def file_opened_in_c_that_changes_between_reads_of_other_elements_is_noticed():
    """The reads share no checksum, and the block that is audited again ignores the file."""
    import pyarrow

    def offset(new=None):
        with pyarrow.OSFile(f"{folder}/offset", "w" if new else "r") as file:
            return file.write(bytes([new])) if new else file.read()[0]

    with tempfile.TemporaryDirectory() as folder, sk.Mesh(1), contextlib.suppress(RuntimeError):
        offset(1)
        rows = sk.arange(2000.0)[:, None] + sk.zeros((2000, 2000))
        sk.to_zarr(rows, f"{folder}/x", chunks=(100, 2000))
        y = sk.apply_gufunc(
            lambda line: line + offset() * (line[0] > 1000),
            *("(n)->(n)", sk.open_zarr(f"{folder}/x")),
            output_dtypes=float,
            vectorize=True,
        )
        y[5].to_numpy()
        offset(2)
        assert (found := y[1500].to_numpy()[0]) == 1501, found


def rows_have_one_version(read):
    """Two far rows need the file, which changes between their reads. Neither is audited."""
    with sk.Mesh(2, audit=0), contextlib.suppress(RuntimeError):
        rows = sk.arange(2000.0)[:, None] + sk.zeros((2000, 1000))
        sk.to_zarr(rows, "x", chunks=(100, 1000))
        Path("offset").write_text("1")
        y = sk.apply_gufunc(
            lambda line: line + (int(read()) if line[0] % 1000 == 777 else 0),
            *("(n)->(n)", sk.open_zarr("x")),
            output_dtypes=float,
            vectorize=True,
        )
        assert y[777, 0] == 778
        Path("offset").write_text("2")
        return y[1777, 0].item() == 1778
    return True


@case("wrong")
def file_that_another_program_reads_has_one_version():
    assert rows_have_one_version(lambda: subprocess.check_output(["cat", "offset"]))


@case("wrong")
def file_that_is_read_once_in_c_and_kept_by_the_function_has_one_version():
    import pyarrow

    assert rows_have_one_version(functools.cache(lambda: pyarrow.OSFile("offset").read()))


@case("wrong")
def file_that_is_read_once_in_c_and_kept_in_a_listed_package_has_one_version():
    import pyarrow

    def read():
        if not hasattr(sys, "offset"):
            sys.offset = pyarrow.OSFile("offset").read()
        return sys.offset

    assert rows_have_one_version(read)


if __name__ == "__main__":
    main()
