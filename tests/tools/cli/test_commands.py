import subprocess
import sys

import pytest

from skerry.node.config import claim, lasting_name
from skerry.tools import cli
from skerry.tools.cli import store


def test_every_command_has_help(capsys: pytest.CaptureFixture[str]) -> None:
    actions = [f"store {name}" for name in store.main.commands]
    for words in ["explain", "node", "run", "status", "store", "up", *actions]:
        assert cli.main([*words.split(), "--help"]) == 0
        assert f"Usage: skerry {words}" in capsys.readouterr().out


def test_a_mistake_gives_no_traceback() -> None:
    done = subprocess.run([sys.executable, "-m", "skerry", "nod"], capture_output=True, text=True)
    assert done.returncode == 2
    assert "No such command" in done.stderr
    assert "Traceback" not in done.stderr


def test_a_driver_needs_no_ray(tmp_path, monkeypatch, capsys) -> None:
    monkeypatch.setitem(sys.modules, "ray", None)
    (tmp_path / "job.py").touch()
    assert cli.main(["run", str(tmp_path / "job.py"), "--mesh=1", "--cluster=no://address"]) == 1
    assert "is not an address" in capsys.readouterr().err


def test_a_disk_remembers_the_name_that_it_was_given(tmp_path) -> None:
    claim(tmp_path)
    place = tmp_path, "127.0.0.1", range(7400, 8400)
    assert lasting_name(*place, "alpha") == lasting_name(*place, None) == "alpha"
