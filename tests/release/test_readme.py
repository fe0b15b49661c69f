import os
import re
import subprocess
import sys
from pathlib import Path

import skerry as sk

ROOT = Path(__file__).parents[2]


def test_the_readmes_example_runs_with_no_warning(tmp_path):
    example = re.search(r"```python\n(.*?)```", (ROOT / "README.md").read_text(), re.DOTALL)
    command, quiet = [sys.executable, "-c", example[1]], os.environ | {"TQDM_DISABLE": "1"}
    done = subprocess.run(command, cwd=tmp_path, env=quiet, capture_output=True, text=True)
    assert (done.stdout, done.stderr) == ("3.8 degrees above the usual\n", "")


def test_the_changelog_has_this_version():
    assert f"\n## {sk.__version__}" in (ROOT / "CHANGELOG.md").read_text()
