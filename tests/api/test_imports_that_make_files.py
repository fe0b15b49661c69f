"""A module that only workers import may make files and use them, and is still watched after."""

import itertools
import os
from importlib.util import find_spec
from pathlib import Path

import pytest

import skerry as sk

HEAD = """
import contextlib, ctypes, glob, os, shutil, sqlite3, tempfile
from pathlib import Path
import numpy as np
libc = ctypes.CDLL(None)
"""
SET_UPS = {
    "read back": "Path('new').write_text('x'); assert Path('new').read_text() == 'x'",
    "examined": """
Path('new').write_text('xy')
assert os.path.getsize('new') == 2 and os.access('new', os.R_OK) and not libc.access(b'new', 0)
assert Path('new').resolve(strict=True) == Path.cwd() / 'new' and shutil.disk_usage('new')
""",
    "listed": """
Path('a.txt').touch(); Path('out/deep').mkdir(parents=True); Path('out/deep/b.txt').touch()
for _ in range(2):
    assert sorted(glob.glob('**/*.txt', recursive=True)) == ['a.txt', 'out/deep/b.txt', 'work.txt']
""",
    "renamed and removed": """
with tempfile.NamedTemporaryFile('w', dir='.', delete=False) as draft: draft.write('x')
os.replace(draft.name, 'new')
assert not os.path.exists(draft.name) and Path('new').read_text() == 'x'
os.remove('new')
assert os.listdir() == ['work.txt']
""",
    "copied": "shutil.copy2('work.txt', 'new'); assert Path('new').read_text() == 'a day'",
    "entered": """
os.mkdir('out')
with contextlib.chdir('out'):
    Path('new').write_text(Path('../work.txt').read_text())
assert Path('out/new').read_text() == 'a day'
""",
    "linked": """
os.mkdir('out'); os.symlink('../work.txt', 'out/soft'); os.link('work.txt', 'hard')
assert Path('out/soft').read_text() == Path('hard').read_text() == 'a day'
assert os.readlink('out/soft') == '../work.txt'
""",
    "mapped": "np.save('new', [1, 2]); assert np.load('new.npy', mmap_mode='r')[1] == 2",
    "a database": """
with contextlib.closing(sqlite3.connect('new')) as db:
    db.executescript('create table t(x); insert into t values(5)')
with contextlib.closing(sqlite3.connect('new')) as db:
    assert db.execute('select x from t').fetchall() == [(5,)]
""",
    "in a missing folder": "assert libc.creat(b'missing/new', 0o600) < 0",
}
_numbers = itertools.count()


@pytest.fixture(scope="module")
def mesh():
    with sk.Mesh(1) as mesh:
        yield mesh


@pytest.fixture
def run(mesh, tmp_path, monkeypatch):
    """Has a worker import some lines, in a folder that has only `work.txt`."""
    name = f"late{next(_numbers)}"
    for folder in "here", "temporary":
        (tmp_path / folder).mkdir()
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.chdir(tmp_path / "here")
    monkeypatch.setenv("TMPDIR", str(tmp_path / "temporary"))
    Path("work.txt").write_text("a day")

    def on_a_worker(lines):
        (tmp_path / f"{name}.py").write_text(f"{HEAD}{lines}\nN = 2")
        x = sk.ones(2)
        y = sk.apply_gufunc(lambda a: a * __import__(name).N, "()->()", x, output_dtypes=float)
        return float(y.max())

    yield on_a_worker
    assert Path("work.txt").read_text() == "a day" and not os.listdir(tmp_path / "temporary")


@pytest.mark.parametrize("kind", SET_UPS)
def test_the_set_up_runs_as_if_it_had_not_been_rehearsed(run, kind):
    assert run(SET_UPS[kind]) == 2


@pytest.mark.parametrize("kind", SET_UPS)
def test_a_harm_after_the_set_up_is_seen(run, kind):
    with pytest.raises(RuntimeError, match=r"would overwrite .*work\.txt"):
        run(SET_UPS[kind] + "\nlibc.truncate(b'work.txt', ctypes.c_long(0))")
    assert os.listdir() == ["work.txt"]


@pytest.mark.parametrize(
    "lines",
    [
        "os.mkdir('out'); libc.creat(b'out/../work.txt', 0o600)",
        "os.mkdir('out'); os.chdir('out'); libc.unlink(b'../work.txt')",
        "os.mkdir('out'); libc.chdir(b'out') or libc.unlink(b'../work.txt')",
        "os.symlink('work.txt', 'new'); libc.creat(b'new', 0o600)",
        "os.link('work.txt', 'new'); libc.creat(b'new', 0o600)",
        "os.symlink('work.txt', 'new'); libc.write(libc.open(b'new', os.O_WRONLY), b'x', 1)",
        "Path('new').touch(); libc.rename(b'new', b'work.txt')",
        "os.mkdir('out'); libc.rename(b'work.txt', b'out/new')",
    ],
)
def test_a_harm_by_way_of_a_new_file_is_seen(run, lines):
    with pytest.raises(RuntimeError, match="each worker imports your module"):
        run(lines)
    assert os.listdir() == ["work.txt"]


def test_a_line_that_it_adds_to_a_log_is_added_once(run):
    Path("log").write_text("a")
    assert run(SET_UPS["read back"] + "\nwith open('log', 'a') as log: log.write('b')") == 2
    assert Path("log").read_text() == "ab"


@pytest.mark.skipif(not find_spec("netCDF4"), reason="it needs netCDF4")
def test_a_harm_after_netcdf_has_read_its_new_file_is_seen(run):
    lines = """
import netCDF4
mode = 'w'
with netCDF4.Dataset('new.nc', mode) as file: file.gain = 2
with netCDF4.Dataset('new.nc') as file: assert file.gain == 2
libc.truncate(b'work.txt', ctypes.c_long(0))
"""
    with pytest.raises(RuntimeError, match=r"would overwrite .*work\.txt"):
        run(lines)
