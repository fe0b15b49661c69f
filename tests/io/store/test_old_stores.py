"""Stores of each kind that earlier commits wrote, as "ann"; see `write_old_stores.py`."""

import contextlib
import itertools
import shutil
import tarfile
from pathlib import Path

import numpy as np
import pytest

import skerry as sk
from skerry.io.store.disks.bucket import Bucket
from skerry.io.store.disks.documents import StoredDocuments
from skerry.io.store.disks.volume import Folder
from skerry.io.store.protocol.terms import Membership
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


@contextlib.contextmanager
def unpacked(request, commit, kind):
    """The store's address and folder. What `skerry node` wrote is served as docs/store.md
    says, which needs no Ray."""
    root, monkeypatch = map(request.getfixturevalue, ("tmp_path", "monkeypatch"))
    monkeypatch.setenv("SKERRY_USER", "ann")
    with tarfile.open(Path(__file__).with_name(f"written-by-{commit}.tar.xz")) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # it came in 3.11.4
        archive.extractall(root / "old")
    folder = root / "old" / kind
    if kind == "bucket":
        for name, value in request.getfixturevalue("s3").items():
            monkeypatch.setenv(name, value)
        bucket = Bucket(url := f"s3://ocean/{commit}")
        for path in filter(Path.is_file, folder.rglob("*")):
            bucket.create(str(path.relative_to(folder)), path.read_bytes())
        yield url, folder, None
    elif kind in ("plain", "stand-ins"):
        yield str(folder), folder, None
    else:
        name = (folder / "machine-0/.node").read_text().partition("-")[0]
        folder, servers = folder.rename(root / "disks"), Servers(root, monkeypatch, name)
        with servers.held:
            servers.held.callback(lambda: servers.stop(*servers.processes))
            servers.has_store = True
            servers.start(0, 1, 2)
            servers.become("ann")
            yield servers.url, folder, servers


KINDS = "plain", "stand-ins", "disks", "nodes", "bucket"


@pytest.mark.parametrize(
    ("commit", "kind"),
    [
        *itertools.product(["212931b", "1df7273"], KINDS),
        ("1df7273", "joined"),
        *(("deade01", kind) for kind in ("plain", "stand-ins", "bucket")),  # format 2, no features
    ],
)
def test_it_loads_verifies_is_repaired_and_takes_saves(request, tmp_path, commit, kind):
    with unpacked(request, commit, kind) as (store, folder, servers):
        operator = [f"--secret-file={tmp_path}/secret"] * bool(servers)
        assert main(["store", "verify", store]) == main(["store", "init", store]) == 0
        with sk.Mesh(3, store=store, shard_above=0):
            assert_has_old_arrays()
            if commit != "212931b":
                assert same_bits(uneven := sk.load("uneven"), GRID[50:])
                assert uneven._spec == sk.asarray(GRID)[50:]._spec
            sk.save(sk.load("run/grid") + 1, "new")
        for k in (0, 1) if (folder / "machine-0").exists() else ():  # Each is emptied in turn.
            if servers:
                servers.stop(k)
            shutil.rmtree(folder / f"machine-{k}")
            servers.start(k) if servers else (folder / f"machine-{k}").mkdir()
            assert main(["store", "repair", store, *operator]) == 0
        with sk.Mesh(2, store=store) as mesh:
            assert_has_old_arrays()
            sk.save(sk.load("new"), "run/grid")
            assert same_bits(sk.load("run/grid"), GRID + 1)
            assert main(["store", "repair", store, *operator]) == 0
            kept = [x.name for x in set_aside_in(mesh)]
            assert [same_bits(sk.load(x), np.arange(7)) for x in kept] == [True] * (
                kind == "joined"
            )
        assert main(["store", "verify", store]) == 0


@pytest.mark.parametrize("commit", ["212931b", "1df7273"])
@pytest.mark.parametrize("kind", ["plain", "stand-ins"])
def test_it_outlives_every_roster_though_its_records_have_no_identity(request, commit, kind):
    with unpacked(request, commit, kind) as (store, folder, _):
        for membership in folder.glob("*/records/roster"):
            membership.unlink()
        assert main(["store", "repair", store]) == 0
        with sk.Mesh(2, store=store):
            assert_has_old_arrays()


@pytest.mark.parametrize("labelled", [[0], [1, 2]])
def test_it_outlives_every_roster_though_only_some_disks_have_the_identity_yet(request, labelled):
    with unpacked(request, "1df7273", "stand-ins") as (store, folder, _):
        for k in labelled:  # as the first repair would, if it were cut short
            documents = StoredDocuments(Folder(folder / f"machine-{k}"))
            key, label = (
                min(documents.names()),
                Membership.of(documents.get("roster")["roster"]).label,
            )
            documents.put(key, documents.get(key) | {"store": label})
        for membership in folder.glob("*/records/roster"):
            membership.unlink()
        assert main(["store", "repair", store]) == 0
        with sk.Mesh(2, store=store):
            assert_has_old_arrays()


def set_aside_in(mesh):
    with mesh._store.catalog() as catalog:
        return [x for x in catalog.versions() if x.is_set_aside]


@pytest.mark.parametrize("has_identity", [False, True])
def test_a_joined_store_that_has_lost_every_roster_keeps_both_saves(request, has_identity):
    with unpacked(request, "1df7273", "joined") as (store, folder, _):
        repair = ["store", "repair", store, f"--secret-file={folder.parent}/secret"]
        assert not has_identity or main(repair) == 0
        for membership in folder.glob("*/records/roster"):
            membership.unlink()
        assert main(repair) == main(repair) == 0
        with sk.Mesh(2, store=store) as mesh:
            assert_has_old_arrays()
            (kept,) = set_aside_in(mesh)
            assert same_bits(sk.load(kept.name), np.arange(7))


def test_a_save_that_was_set_aside_is_mended_and_kept_for_its_reader(request):
    with unpacked(request, "1df7273", "joined") as (store, folder, servers):
        repair = ["store", "repair", store, f"--secret-file={folder.parent}/secret"]
        with sk.Mesh(2, store=store) as mesh:
            (kept,) = set_aside_in(mesh)
            unread = sk.load(kept.name)
            mesh._store.remove(kept.name)
            for k in range(3):
                servers.stop(k)
                shutil.rmtree(folder / f"machine-{k}")
                servers.start(k)
                assert main(repair) == 0
            assert len({x.parents[2] for x in folder.glob(f"*/versions/{kept.folder}/*/c*")}) > 1
            assert same_bits(unread, np.arange(7))
        for k in range(3):  # A server's own repair, if still copying, would make the folders again.
            servers.stop(k)
            servers.start(k)
        assert main(repair) == 0 and not list(folder.glob(f"*/versions/{kept.folder}"))


def test_a_save_of_format_1_can_be_shared(request):
    with unpacked(request, "1df7273", "disks") as (store, _, servers):
        assert main(["store", "share", store, "run/grid", "bob"]) == 0
        with servers.mesh("bob"):
            assert same_bits(sk.load("~ann/run/grid"), GRID)
