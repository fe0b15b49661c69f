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


def test_a_mistakes_traceback_ends_at_the_users_line(tmp_path):
    shown = in_ipython(
        """
        import traceback
        run("x = sk.ones((3, 4))")
        mistakes = "x + x.T; x @ x; x[9]; np.sum(x, 5); x.reshape(5); bool(x); sk.zeros(-1); "
        mistakes += "sk.linalg.inv(x); sk.Mesh(0); sk.random.normal(0, -1); x[x.sum(0).astype(int)]"
        for mistake in (mistakes + ".to_numpy()").split("; "):
            frames = traceback.extract_tb(run(mistake).error_in_exec.__traceback__)
            assert frames[-1].line == mistake, frames
        cell = "def mine(line): return 1 // 0\\nnp.apply_along_axis(mine, 0, x)"
        frames = traceback.extract_tb(run(cell).error_in_exec.__traceback__)
        assert [frame.name for frame in frames[-2:]] == ["<module>", "mine"], frames
        """,
        tmp_path,
    )
    assert shown.count("Traceback") == 12 and len(shown.splitlines()) < 12 * 10


THROUGH_XARRAY = """
import xarray as xr, skerry as sk
x = xr.DataArray(sk.ones((3, 4)), dims=("time", "lat"))
def analyse(x):
    return x.rolling(time=2).mean().quantile(7, "lat")
analyse(x)
"""


def test_a_traceback_through_xarray_shows_only_the_users_lines(tmp_path):
    cells = "sk.Mesh(1)", THROUGH_XARRAY, "x.map_blocks(lambda block: 1)"
    in_notebook = in_ipython(f"list(map(run, {cells!r}))", tmp_path)
    assert "not a DataArray" in in_notebook
    script = f"import skerry; skerry.Mesh(1){THROUGH_XARRAY}"
    in_script = subprocess.run([sys.executable, "-c", script], text=True, capture_output=True)
    for shown in (in_notebook, in_script.stderr):
        assert "ValueError" in shown and "in analyse" in shown and "site-packages" not in shown
