"""What it is like in IPython, which runs in a process of its own."""

import subprocess
import sys
import textwrap

PRELUDE = """
import psutil
from IPython.core.interactiveshell import InteractiveShell
shell = InteractiveShell.instance(colors="nocolor")
run, names = shell.run_cell, shell.user_ns
run("import numpy as np, skerry as sk")
"""


def in_ipython(script, folder):
    command = [sys.executable, "-c", PRELUDE + textwrap.dedent(script)]
    ended = subprocess.run(command, env={"IPYTHONDIR": str(folder)}, text=True, capture_output=True)
    assert not ended.returncode, ended.stdout + ended.stderr
    return ended.stdout


def test_running_a_cell_again_replaces_its_mesh_and_no_other(tmp_path):
    in_ipython(
        """
        run("other = sk.Mesh(1); kept = sk.ones(3)").raise_error()
        for shapes, cell_id in (((2, 2), None), ((2, (1, 2)), "a")):
            counts = []
            for shape in shapes:
                cell = f"mesh = sk.Mesh({shape}); x = sk.ones(4); mesh"
                run(cell, store_history=True, cell_id=cell_id).raise_error()
                counts.append(len(psutil.Process().children(recursive=True)))
            assert counts[0] == counts[1], counts
        run("y = x + 1", cell_id="a").raise_error()  # it opens no mesh, so it closes none
        assert float(names["y"].sum()) == 8 and float(names["kept"].sum()) == 3
        """,
        tmp_path,
    )
