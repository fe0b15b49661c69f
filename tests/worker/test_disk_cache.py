"""Compiled code is kept between runs, and is used only if nobody else could have written it."""

import os

import psutil
import pytest

import skerry as sk
from skerry.worker.loops import disk_cache
from skerry.worker.loops.disk_cache import DiskCache
from tests.support.loops import compiled_loops


@pytest.fixture
def folder(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    return tmp_path / "skerry/loops"


def test_a_second_mesh_compiles_nothing(folder):
    def files_after_a_run():
        with sk.Mesh((1,)) as mesh, compiled_loops(mesh, True):
            assert float(sk.sum(sk.arange(100_000.0) * 2 + 1)) == 1e10
        return {path: path.stat().st_ino for path in folder.iterdir()}

    first = files_after_a_run()
    assert first
    assert files_after_a_run() == first
    assert {path.stat().st_mode & 0o077 for path in (folder, *first)} == {0}


def test_code_is_kept_for_one_assembly_and_one_processor(folder):
    DiskCache("zen").put("a", b"code")
    assert DiskCache("zen").get("a") == b"code"
    assert DiskCache("zen").get("b") is DiskCache("xeon").get("a") is None


def _link(path):
    path.symlink_to(path.rename(path.with_name("moved")))


def _pipe(path):
    path.unlink()
    os.mkfifo(path, 0o600)


HARMS = {
    "damaged": lambda file, _: file.write_bytes(file.read_bytes()[:-1]),
    "another loop's": lambda file, other: other.rename(file),
    "a file that others can write": lambda file, _: file.chmod(0o620),
    "a folder that others can write": lambda file, _: file.parent.chmod(0o702),
    "a linked file": lambda file, _: _link(file),
    "a linked folder": lambda file, _: _link(file.parent),
    "a pipe": lambda file, _: _pipe(file),
}


@pytest.mark.parametrize("harm", HARMS)
def test_code_that_may_have_been_tampered_with_is_not_used(folder, harm):
    DiskCache("zen").put("a", b"code")
    (file,) = folder.iterdir()
    DiskCache("zen").put("b", b"other code")
    HARMS[harm](file, *(set(folder.iterdir()) - {file}))
    assert DiskCache("zen").get("a") is None


def test_another_users_code_is_not_used(folder, monkeypatch):
    cache = DiskCache("zen")
    cache.put("a", b"code")
    monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
    assert cache.get("a") is DiskCache("zen").get("a") is None


def test_a_full_cache_loses_only_its_own_oldest_files(folder, monkeypatch):
    monkeypatch.setattr(disk_cache, "_MOST_FILES", 3)
    cache = DiskCache("zen")
    (folder / "notes.txt").write_text("mine")
    for name in "abcd":
        cache.put(name, b"code")
        for path in folder.iterdir():
            os.utime(path, (0, path.stat().st_mtime - 10))
    assert [name for name in "abcd" if DiskCache("zen").get(name)] == ["c", "d"]
    assert (folder / "notes.txt").exists()


def test_many_workers_get_their_loops_from_several_compilers(folder):
    with sk.Mesh((17,), shard_above=0) as mesh, compiled_loops(mesh, True):
        x = sk.arange(17 * 2.0**13)
        totals = [sk.max(x.astype(dtype) > 2) for dtype in ("f4", "f8")] + [sk.sum(x * 2 + 1)]
        assert [float(total) for total in totals] == [1, 1, x.size**2]
        agent = psutil.Process(mesh.workers[0].pid).parent()
        children = agent.children()
        assert len(children) == 17 + 4
    assert not any(child.is_running() for child in children)
