"""The copy of a process that shows which files a call opens."""

import contextlib
import os
import subprocess
import threading
from pathlib import Path

from skerry.system.opens import traced


def test_the_copy_changes_nothing(tmp_path, monkeypatch):
    def call():
        held.read(2)
        for act in (
            lambda: log.write(b"again"),
            lambda: Path("new").write_text(""),
            lambda: os.remove("old"),
            lambda: os.rename("old", "moved"),
            lambda: os.mkdir("folder"),
            Path("old").read_text,
            lambda: subprocess.run(["touch", "touched"], check=False),
        ):
            with contextlib.suppress(OSError):
                act()

    monkeypatch.chdir(tmp_path)
    Path("old").write_text("1234")
    with open("old", "rb", buffering=0) as held, open("log", "wb", buffering=0) as log:
        opened = traced(call, 60).opened
        assert held.read() == b"1234"
    modes = [opened[str(tmp_path / name)] & os.O_ACCMODE for name in ("old", "new")]
    assert modes == [os.O_RDONLY, os.O_WRONLY]
    assert sorted(os.listdir()) == ["log", "old"] and not Path("log").read_text()


def test_a_copy_that_waits_for_ever_is_given_up():
    def call():
        Path(__file__).read_text()
        threading.Event().wait()

    assert traced(call, 2) == ({__file__: os.O_RDONLY | os.O_CLOEXEC}, False)


def test_a_trace_is_whole_only_if_the_call_needed_nothing_that_it_cannot_follow(tmp_path):
    assert traced(lambda: (tmp_path / "log").write_text("1") == 1, 60).is_whole
    assert not traced(lambda: False, 60).is_whole
    assert not traced(lambda: os.system("true") is not None, 60).is_whole
