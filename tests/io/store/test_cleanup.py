"""The process that clears up after a driver ends, whatever has become of the store."""

import json
import os
import shutil
import subprocess

from skerry.booting import python_command
from skerry.driver.recovery import cleanup
from tests.io.store.test_risks import saved_in


def cleaning(where, before=""):
    """It says when it has begun its first attempt."""
    words = python_command(cleanup.__name__, "prefix", json.dumps([str(where), None, 1]))
    setup = (
        f"import {cleanup.__name__} as c; choose = c.choose_store; {before}"
        f"c.choose_store = lambda *x, **y: (choose(*x, **y), print(flush=True))[0]; main()"
    )
    words[3] = words[3].removesuffix("main()") + setup
    return subprocess.Popen(words, stdout=subprocess.PIPE)


def assert_ends(process):
    with process:
        try:
            process.wait(30)
        finally:
            process.kill()


def test_it_gives_up_a_store_whose_secret_has_been_deleted(tmp_path, monkeypatch):
    (secret := tmp_path / "secret").touch(0o600)
    secret.write_text("0" * 32)
    monkeypatch.setenv("SKERRY_SECRET_FILE", str(secret))
    monkeypatch.setenv("SKERRY_STORE_CREDENTIALS", str(tmp_path / "none"))
    process = cleaning("disks://127.0.0.1:1")
    process.stdout.readline()
    secret.unlink()
    assert_ends(process)


def test_it_ends_though_the_store_hangs(tmp_path):
    saved_in(tmp_path, 1)
    shutil.rmtree(tmp_path / ".skerry/records")
    (tmp_path / ".skerry/records").mkdir()
    os.mkfifo(tmp_path / ".skerry/records/roster")
    assert_ends(cleaning(tmp_path, before="c._LONGEST_LIFE = 2; "))


def test_it_finds_a_folder_however_the_mesh_named_it(tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    (folder := tmp_path / "my saves").mkdir()
    names = str(folder), folder.as_uri(), "file://~/my saves"
    assert not any(map(cleanup._has_gone, (*names, "s3://ocean/saves")))
    folder.rmdir()
    assert all(map(cleanup._has_gone, names))
