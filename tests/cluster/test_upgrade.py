"""Workers never run another Skerry than their driver's."""

import shutil
import subprocess
import sys

import skerry as sk

SCRIPT = """
import skerry as sk
sk.Mesh(1).close()
with open("skerry/units.py", "a") as file:
    file.write("UPGRADED = True")
try:
    sk.Mesh(1).close()
except sk.MeshError as error:
    print(error)
"""


def test_an_upgrade_under_a_running_script_is_refused(tmp_path):
    shutil.copytree(sk.__path__[0], tmp_path / "skerry")
    (tmp_path / "job.py").write_text(SCRIPT)
    done = subprocess.run([sys.executable, "job.py"], cwd=tmp_path, capture_output=True, text=True)
    assert "Skerry's files have changed since the script imported it" in done.stdout, done.stderr
