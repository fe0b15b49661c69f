"""`verify` and `repair` beside swapped chunks, a save that is going on, and a lease left behind."""

import os

import pytest

import skerry as sk
from skerry.io.store.catalog import Catalog
from skerry.tools.cli import main
from tests.io.store.support import chunk_files, field, same_bits
from tests.support.stores import begun


def swap_two_chunks(folder):
    a, b, *_ = chunk_files(folder)
    first, second = a.read_bytes(), b.read_bytes()
    assert first != second and len(first) == len(second)
    a.write_bytes(second)
    b.write_bytes(first)


def test_swapped_chunks_are_never_taken_for_each_other(tmp_path):
    with sk.Mesh(2, machines=2, store=begun(tmp_path), shard_above=0):
        sk.save(sk.asarray(field(0)), "x")
        swap_two_chunks(tmp_path / "machine-0")
        assert main(["store", "verify", str(tmp_path)]) == 1
        assert same_bits(sk.load("x"), field(0))
        assert main(["store", "repair", str(tmp_path)]) == 0
        swap_two_chunks(tmp_path / "machine-0")
        swap_two_chunks(tmp_path / "machine-1")
        with pytest.raises(sk.StoreError, match="damaged"):
            sk.load("x").to_numpy()


def test_a_version_that_is_saved_over_is_not_reported_lost(tmp_path, monkeypatch, capsys):
    versions = Catalog.versions

    def list_then_save(catalog):
        monkeypatch.setattr(Catalog, "versions", versions)
        found = versions(catalog)
        sk.save(sk.ones(5), "x")
        return found

    with sk.Mesh(1, store=begun(f"file://{tmp_path}")) as mesh:
        sk.save(sk.ones(3), "x")
        mesh._store.close()  # its scrubber lists versions too
        monkeypatch.setattr(Catalog, "versions", list_then_save)
        assert main(["store", "verify", str(tmp_path)]) == 0
    assert "float64[5]" in capsys.readouterr().out


def test_a_lease_that_a_saver_left_after_its_commit_is_removed(tmp_path):
    data = field(0)
    with sk.Mesh(3, machines=3, store=begun(tmp_path)):
        sk.save(sk.asarray(data), "x")
    version = next(tmp_path.glob("*/versions/*"))
    (lease := version.parents[1] / "leases" / version.name).touch()
    os.utime(lease, (1e9, 1e9))
    main(["store", "repair", str(tmp_path)])
    assert not lease.exists() and any(version.iterdir())
    with sk.Mesh(3, machines=3, store=tmp_path):
        assert same_bits(sk.load("x"), data)
