import pkgutil
import subprocess
import sys

import pytest

from skerry import cli


def test_every_command_has_help(capsys: pytest.CaptureFixture[str]) -> None:
    for module in pkgutil.iter_modules(cli.__path__):
        if not module.name.startswith("_"):
            with pytest.raises(SystemExit, match="0"):
                cli.main([module.name, "--help"])
            assert f"usage: skerry {module.name}" in capsys.readouterr().out


def test_a_mistake_gives_no_traceback() -> None:
    done = subprocess.run([sys.executable, "-m", "skerry", "nod"], capture_output=True, text=True)
    assert done.returncode == 2
    assert "invalid choice" in done.stderr
    assert "Traceback" not in done.stderr
