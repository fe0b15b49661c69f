"""Small records, the manifests beside them, and the numbers of the format and the protocol."""

import contextlib
import errno
import json
import shutil
import socket
from unittest.mock import Mock

import numpy as np
import pytest

import skerry as sk
from skerry.io.store.catalog import Catalog
from skerry.io.store.disks import link
from skerry.io.store.disks.disk import Disk
from skerry.io.store.disks.documents import StoredDocuments
from skerry.io.store.disks.guard import LONGEST_MANIFEST
from skerry.io.store.disks.volume import Folder
from skerry.io.store.format import format2
from skerry.io.store.format.keys import key_of
from skerry.io.store.homes import Homes
from skerry.io.store.locations import open_store
from skerry.layout import Layout, Spec
from skerry.net import rpc, tls
from skerry.tools.cli import main
from skerry.tools.cli import store as commands
from tests.io.store.test_crashes import load, save, store_at
from tests.io.store.test_identity import mend, save_as
from tests.io.store.test_standalone import SECRET, servers  # noqa: F401
from tests.support.stores import begun

HARMS = {"missing": lambda path: path.unlink(), "damaged": lambda path: path.write_bytes(b"{}")}


def test_a_record_is_small_however_many_arrays_it_has(tmp_path):
    with sk.Mesh(2, store=begun(tmp_path.as_uri())):
        sk.save(dict.fromkeys(map(str, range(200)), sk.ones(3)), "x")
        assert len(sk.load("x")) == 200
    assert (tmp_path / ".skerry/records" / key_of("x")).stat().st_size < 500


def test_24_tb_from_4096_workers_has_a_manifest_that_servers_take():
    layout = Layout.of((64, 64), (100, 50, 20_000, 30_000), (sk.Shard(2), sk.Shard(3)))
    own = {rank: f"node-{rank // 128}" for rank in range(4096)}
    homes = Homes(dict.fromkeys(own.values(), 1e13), own, 2, 0)
    saved = homes.place("v/data", Spec(layout, np.dtype(float))).with_blank_marks()
    text = format2.encode("s", "v", 2, {None: saved})
    assert saved.nbytes == 24 * 10**12 and len(text) < LONGEST_MANIFEST
    assert format2.decode(text, "v") == {None: saved}


def test_a_manifest_may_have_many_parts_which_go_with_their_version(tmp_path, monkeypatch):
    monkeypatch.setattr(format2, "PART", 100)
    for number in 1, 2:
        save(store := store_at(tmp_path, "ABC"), number)
    assert load(store) == 2 and len(list(tmp_path.glob("*/manifests/*/2"))) == 3
    store.remove("x")
    assert not list(tmp_path.glob("*/manifests/*"))


@pytest.mark.parametrize("harm", HARMS.values(), ids=HARMS)
def test_one_sound_copy_of_a_manifest_loads_and_mends_the_others(tmp_path, harm):
    def risk():
        with store.catalog() as catalog:
            return catalog.record_risk(catalog.find("x"))

    save(store := store_at(tmp_path, "ABC"), 1)
    *others, last = sorted(tmp_path.glob("*/manifests/*/0"))
    for path in others:
        harm(path)
    assert load(store) == 1 and "manifest" in risk()
    mend(store)
    assert not risk() and {path.read_bytes() for path in others} == {last.read_bytes()}


@pytest.mark.parametrize("harm", HARMS.values(), ids=HARMS)
def test_a_save_with_no_manifest_is_reported_and_can_be_saved_over(tmp_path, capsys, harm):
    save(store := open_store(begun(tmp_path)), 1)
    harm(*tmp_path.glob(".skerry/manifests/*/0"))
    with pytest.raises(sk.StoreError, match="manifest is missing or damaged"):
        load(store)
    assert main(["store", "verify", str(tmp_path)]) == 1
    assert "x\t?\t?\tLOST" in capsys.readouterr().out
    save(store, 2)
    assert load(store) == 2 and main(["store", "verify", str(tmp_path)]) == 0


def test_a_manifest_that_goes_with_its_version_raises_no_alarm(tmp_path, monkeypatch):
    def save_first(catalog, version):
        monkeypatch.undo()
        save(store, 2)
        return catalog.record_risk(version)

    save(store := store_at(tmp_path, "ABC"), 1)
    monkeypatch.setattr(Catalog, "record_risk", save_first)
    with contextlib.closing(store), store.catalog() as catalog:
        version, state = commands._look_at(catalog, catalog.find("x"), deep=True)
        assert (state, version.folder) == (commands._SAFE, catalog.find("x").folder)


def test_a_manifest_follows_its_record_to_new_voters(tmp_path):
    save(store_at(tmp_path, "ABC"), 1)
    for gone, disks in ("A", "BCD"), ("B", "CDE"), ("C", "DEF"):
        shutil.rmtree(tmp_path / gone)
        mend(store_at(tmp_path, disks), without=[gone])
    assert load(store_at(tmp_path, "EF")) == 1


def test_no_manifest_waits_for_the_repair_of_chunks(tmp_path, monkeypatch):
    """That may take hours, and the records do not wait for it either."""
    for name in "xyz":
        save_as(name, store := store_at(tmp_path, "AB"), 1)
    shutil.rmtree(tmp_path / "A")
    monkeypatch.setattr("skerry.io.store.copies.make", Mock(side_effect=KeyboardInterrupt))
    with pytest.raises(KeyboardInterrupt):
        mend(store)
    assert len(list(tmp_path.glob("A/manifests/*/0"))) == 3


@pytest.mark.parametrize("full", ["CD", "BCD"])
def test_a_save_needs_room_for_its_manifest_on_two_machines(tmp_path, monkeypatch, full):
    """A full disk still votes, as it has put room by for records."""

    def call(disk, method, *arguments, real=Disk.call, **more):
        if method == "put_manifest" and disk._volume._root.name in full:
            raise OSError(errno.ENOSPC, "No space left on device")
        return real(disk, method, *arguments, **more)

    save(store := store_at(tmp_path, "ABCD"), 1)
    monkeypatch.setattr(Disk, "call", call)
    fits = full == "CD"
    with contextlib.nullcontext() if fits else pytest.raises(sk.StoreError, match="No space"):
        save(store, 2)
    for lost in "ABCD":
        assert load(store_at(tmp_path, "ABCD".replace(lost, ""))) == 1 + fits


def test_a_version_that_goes_as_it_is_being_found_gives_way_to_the_next(tmp_path, monkeypatch):
    def overtaken(catalog, version):
        monkeypatch.undo()
        save(store, 2)
        return catalog.open(version)

    save(store := open_store(begun(tmp_path)), 1)
    monkeypatch.setattr(Catalog, "open", overtaken)
    assert load(store) == 2
    monkeypatch.setattr(Catalog, "open", overtaken)
    assert main(["store", "verify", str(tmp_path)]) == 0


@pytest.mark.parametrize("novelty", ["format", "feature"])
def test_a_save_of_a_later_release_is_refused_and_kept(tmp_path, capsys, novelty):
    save(store := open_store(begun(tmp_path)), 1)
    (path,), documents = tmp_path.glob(".skerry/manifests/*/0"), Folder(tmp_path / ".skerry")
    entry = (documents := StoredDocuments(documents)).get(key_of("x"))
    path.write_text(json.dumps(json.loads(path.read_text()) | {"features": ["parity"], "k": 4}))
    entry["record"] |= format2.digest_of(path.read_bytes()).as_fields()
    entry["record"]["format"] += novelty == "format"
    documents.put(key_of("x"), entry)
    with pytest.raises(sk.StoreError, match=f"later release.*{novelty}"):
        load(store)
    assert main(["store", "repair", str(tmp_path)]) == 1
    assert "NOT CHECKED" in capsys.readouterr().out and (tmp_path / "x/a/c.0").exists()


@pytest.mark.parametrize(("request_", "number"), [("disks", 1), ("5/disks", 5), ("7/disks", 7)])
def test_a_server_refuses_another_protocol(servers, request_, number):  # noqa: F811
    servers.start(0)
    proof = tls.issue(link.disk_secret(SECRET.encode()), link.TRUSTED)
    client = rpc.Client(("127.0.0.1", servers.ports[0]), proof, link.link_name("machine-0"))
    with contextlib.closing(client), pytest.raises(OSError, match=f"caller protocol {number}. Upg"):
        client.call(request_)


@pytest.mark.parametrize("said", ["a disk has no method {!r}", "ann is not allowed to do that"])
def test_a_script_says_that_a_server_has_the_first_protocol(said):
    def refuse(caller, method):
        raise PermissionError(said.format(method))

    listener, key = socket.create_server(("127.0.0.1", 0)), SECRET.encode()
    with (
        contextlib.closing(rpc.Server(listener, tls.issue(key, link.link_name("a")), refuse)),
        contextlib.closing(link.DiskAddress("a", "", listener.getsockname(), key).open()) as client,
        pytest.raises(OSError, match="server speaks protocol 1"),
    ):
        client.call("seat")
