import re
import subprocess
import sys
from pathlib import Path

import skerry as sk

ROOT = Path(__file__).parents[2]


def test_the_readmes_example_runs(tmp_path):
    example = re.search(r"```python\n(.*?)```", (ROOT / "README.md").read_text(), re.DOTALL)
    subprocess.run([sys.executable, "-c", example[1]], cwd=tmp_path, check=True)


def test_the_changelog_has_this_version():
    assert f"\n## {sk.__version__}" in (ROOT / "CHANGELOG.md").read_text()
