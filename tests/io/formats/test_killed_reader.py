"""The process that reads a NetCDF file may be killed, as any other may."""

import os
import signal

import pytest

from skerry.io.formats.reading import reader_process

DYING = """
import os, pathlib
tries = pathlib.Path({tries!r})
tries.write_text(tries.read_text() + "x")
if len(tries.read_text()) <= {deaths}:
    os.kill(os.getpid(), {number})
"""


@pytest.mark.parametrize(
    ("number", "deaths", "error", "count"),
    [
        (signal.SIGKILL, 1, None, 2),
        (signal.SIGTERM, 1, None, 2),
        (signal.SIGKILL, 9, "killed twice", 2),
        (signal.SIGSEGV, 1, "probably damaged", 1),
    ],
)
def test_only_a_reader_that_was_killed_gets_another_try(tmp_path, number, deaths, error, count):
    (tries := tmp_path / "tries").touch()
    code = DYING.format(tries=os.fspath(tries), deaths=deaths, number=int(number))
    if error:
        with pytest.raises(RuntimeError, match=error):
            reader_process.call(exec, code)
    else:
        reader_process.call(exec, code)
    assert len(tries.read_text()) == count
