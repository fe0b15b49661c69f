"""Stores of each kind that commit 212931b wrote, as "ann". They need no upgrade."""

import contextlib
import shutil
import tarfile
from pathlib import Path

import numpy as np
import pytest

import skerry as sk
from skerry.io.store.disks.bucket import Bucket
from skerry.tools.cli import main
from tests.io.store.support import same_bits
from tests.io.store.test_standalone import GRID, Servers

pytestmark = pytest.mark.filterwarnings("ignore:this store is one folder")


def assert_has_old_arrays():
    assert same_bits(sk.load("run/grid"), GRID)
    small = sk.load("small")
    assert list(small) == ["n", "N", "a b"] and same_bits(small["a b"], np.ones((), bool))
    assert same_bits(small["n"], np.arange(5)) and same_bits(small["N"], 2 * np.arange(5))
    with pytest.raises(FileNotFoundError):
        sk.load("gone")


@pytest.mark.parametrize("kind", ["plain", "stand-ins", "disks", "nodes", "bucket"])
def test_it_loads_exactly_verifies_and_takes_saves(tmp_path, monkeypatch, request, kind):
    """What `skerry node` wrote is served as docs/own-disks.md says, which needs no Ray."""
    monkeypatch.setenv("SKERRY_USER", "ann")
    with tarfile.open(Path(__file__).with_name("written-by-212931b.tar.xz")) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # it came in 3.11.4
        archive.extractall(tmp_path)
    store = str(folder := tmp_path / kind)
    with contextlib.ExitStack() as stack:
        if kind == "bucket":
            for name, value in request.getfixturevalue("s3").items():
                monkeypatch.setenv(name, value)
            bucket = Bucket(store := "s3://ocean/old")
            for path in filter(Path.is_file, folder.rglob("*")):
                bucket.create(str(path.relative_to(folder)), path.read_bytes())
        elif kind in ("disks", "nodes"):
            if kind == "nodes":
                shutil.rmtree(tmp_path / "disks")
                folder.rename(tmp_path / "disks")
            servers = Servers(tmp_path, monkeypatch)
            stack.enter_context(servers.held)
            stack.callback(lambda: servers.stop(*servers.processes))
            servers.start(0, 1, 2)
            servers.become("ann")
            store = servers.url
        with sk.Mesh(2, store=store):
            assert_has_old_arrays()
            sk.save(sk.load("run/grid") + 1, "run/grid")
            assert same_bits(sk.load("run/grid"), GRID + 1)
        assert main(["store", "verify", store]) == 0
