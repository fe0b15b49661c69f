"""The copy of a process that shows which files a call opens."""

import contextlib
import os
import subprocess
import threading
from pathlib import Path

from skerry.system.opens import opened_by


def test_the_copy_changes_nothing(tmp_path, monkeypatch):
    def call():
        held.read(2)
        for act in (
            lambda: log.write(b"again"),
            lambda: Path("new").write_text(""),
            lambda: os.remove("old"),
            lambda: os.rename("old", "moved"),
            lambda: os.mkdir("folder"),
            lambda: subprocess.run(["touch", "touched"], check=False),
            Path("old").read_text,
        ):
            with contextlib.suppress(OSError):
                act()

    monkeypatch.chdir(tmp_path)
    Path("old").write_text("1234")
    with open("old", "rb", buffering=0) as held, open("log", "wb", buffering=0) as log:
        opened = opened_by(call, 60)
        assert held.read() == b"1234"
    modes = [opened[str(tmp_path / name)] & os.O_ACCMODE for name in ("old", "new")]
    assert modes == [os.O_RDONLY, os.O_WRONLY]
    assert sorted(os.listdir()) == ["log", "old"] and not Path("log").read_text()


def test_a_copy_that_waits_for_ever_is_given_up():
    def call():
        Path(__file__).read_text()
        threading.Event().wait()

    assert opened_by(call, 2) == {__file__: os.O_RDONLY | os.O_CLOEXEC}
