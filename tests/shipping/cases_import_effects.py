"""What a module does as it is imported is not repeated on the workers."""

import contextlib
import ctypes
import errno
import importlib
import os
import socket
import struct
import sys
from pathlib import Path

import skerry as sk
from tests.support.cases import Skipped, case, main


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


if __name__ == "__main__":
    main()
