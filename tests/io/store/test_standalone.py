"""Disk servers with no cluster: their own account, people with certificates, and old stores."""

import contextlib
import math
import os
import shutil
import signal
import socket
import subprocess
import sys
import tarfile
import threading
import time
from pathlib import Path

import numpy as np
import pytest

import skerry as sk
from skerry.io.store import repair, standalone
from skerry.io.store.catalog import Catalog
from skerry.io.store.disks.disk import Disk
from skerry.io.store.disks.disk_pool import DiskPool
from skerry.io.store.disks.link import disk_secret
from skerry.io.store.format.keys import key_of, pin_name, readers_key, split_version
from skerry.io.store.format.shards import crc
from skerry.io.store.protocol.voter import Voter
from skerry.io.store.saving import StagedWrite
from skerry.layout import Layout, Spec
from skerry.tools.cli import main
from tests.io.store.support import chunk_files, eventually, field, same_bits
from tests.support.lab import ALICE, BOB, CLI, NODE, STRANGER, Lab, run_in_lab, script
from tests.support.slurm import Notebook, Slurm
from tests.support.stores import begun

SECRET = "0123456789abcdef" * 4
GRID = (np.arange(301 * 703) % 251).reshape(301, 703).astype(float)


class Servers:
    """`skerry store serve` for each of three folders. A test acts as one person at a time."""

    def __init__(self, root, monkeypatch, name="machine"):
        self._name = name
        self.root, self._monkeypatch, self.processes = root, monkeypatch, {}
        (secret := root / "secret").touch(0o600)
        secret.write_text(SECRET)
        monkeypatch.setenv("SKERRY_SECRET_FILE", str(secret))
        self.ports, self.held = [], contextlib.ExitStack()
        self.has_store = False
        self.add(3)
        self.url = self.url_of(0, 1)

    def add(self, count):
        """Lengthen the list of the servers that are started from now on."""
        for _ in range(count):
            # It is bound but never listens, so a server can use the port and no other is given it.
            sock = self.held.enter_context(socket.socket())
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            sock.bind(("127.0.0.1", 0))
            self.ports.append(sock.getsockname()[1])
        self._entries = [f"{self._name}-{k}=127.0.0.1:{port}" for k, port in enumerate(self.ports)]

    def url_of(self, *which):
        return "disks://" + ",".join(self._entries[k] for k in which)

    def start(self, *which, more=lambda k: (), options=lambda k: ()):
        for k in which:
            words = [f"--disks={','.join(self._entries)}", f"--name={self._name}-{k}"]
            words += [f"--data={x}" for x in (self.root / f"disks/machine-{k}", *more(k))]
            command = [sys.executable, *CLI, "store", "serve", "--repair-after=0", *words]
            command += options(k)
            self.processes[k] = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        for k in which:
            assert "is serving" in self.processes[k].stderr.readline()
        if not self.has_store and len(self.processes) == len(self._entries):
            self.has_store = True
            with standalone.Standalone(self.url, by_secret=True).catalog(patient=True) as catalog:
                catalog.begin()

    def stop(self, *which):
        for k in which:
            with self.processes.pop(k) as process:
                process.kill()

    def become(self, person):
        """With None, the servers' own account."""
        self._monkeypatch.setenv(standalone.VARIABLE, str(self.root / f"{person}.credentials"))
        if person:
            standalone.install(standalone.admit(person, disk_secret(SECRET.encode())))

    def mesh(self, person):
        self.become(person)
        return sk.Mesh(2, store=self.url, shard_above=0)


@pytest.fixture
def servers(tmp_path, monkeypatch):
    yield (found := Servers(tmp_path, monkeypatch))
    found.stop(*found.processes)
    found.held.close()


def test_a_repair_makes_every_roster_again(servers):
    servers.start(0, 1, 2)
    with servers.mesh("ann"):
        sk.save(sk.asarray(field(0)), "x")
    servers.stop(0, 1, 2)
    for membership in servers.root.glob("disks/*/records/roster"):
        membership.unlink()
    servers.start(0, 1, 2)
    assert main(["store", "repair", servers.url]) == 1  # A guest may not.
    servers.become(None)
    assert main(["store", "repair", servers.url]) == 0
    with servers.mesh("ann"):
        assert same_bits(sk.load("x"), field(0))
        sk.save(sk.asarray(field(1)), "x")
        assert same_bits(sk.load("x"), field(1))


def test_a_guest_loads_though_a_disk_is_from_before_most_rosters_were_lost(servers):
    @contextlib.contextmanager
    def running():
        servers.ports = []  # Another program may take a port while its server is stopped.
        servers.add(3)
        servers.url = servers.url_of(0, 1)
        servers.start(0, 1, 2)
        yield
        servers.stop(0, 1, 2)

    with running(), servers.mesh("ann"):
        sk.save(sk.asarray(field(0)), "x")
    backup = shutil.copytree(disk := servers.root / "disks/machine-0", servers.root / "backup")
    for k in 1, 2:
        (servers.root / f"disks/machine-{k}/records/roster").unlink()
    with running():
        servers.become(None)
        assert main(["store", "repair", servers.url]) == 0
        with servers.mesh("ann"):
            sk.save(sk.asarray(field(1)), "x")
    shutil.rmtree(disk)
    backup.rename(disk)
    with running(), servers.mesh("ann"):
        assert same_bits(sk.load("x"), field(1))


@pytest.mark.parametrize(
    ("files", "message"), [("roster", "sound membership"), ("*[0-9a-f]", "record is missing")]
)
def test_a_colleague_is_told_of_lost_records(servers, capsys, files, message):
    servers.start(0, 1, 2)
    with servers.mesh("bob"), pytest.raises(FileNotFoundError):
        sk.load("~ann/x")
    with servers.mesh("ann"):
        sk.save(sk.arange(9), "x")
        sk.share("x", "bob")
    servers.stop(0, 1, 2)
    for file in servers.root.glob(f"disks/*/records/{files}"):
        file.unlink()
    servers.start(0, 1, 2)
    with servers.mesh("bob"), pytest.raises(sk.StoreError, match=message):
        sk.load("~ann/x")
    main(["store", "verify", servers.url])
    assert "nothing is saved" not in capsys.readouterr().err


def test_names_belong_to_their_owners_who_may_share_them(servers, capsys):
    servers.start(0, 1, 2)
    with servers.mesh("bob") as bob, servers.mesh("ann") as ann:
        sk.save(sk.asarray(field(0), device=bob), "x")
        sk.save(sk.asarray(field(1), device=ann), "x")
        with pytest.raises(sk.StoreError, match="not shared with you"):
            sk.load("~bob/x", device=ann)
        sk.share("x", "ann", device=bob)
        pin = ann._store.pin("~bob/x")
        sk.save(sk.load("x", device=bob) + 1, "x")
        assert same_bits(sk.load("~bob/x", device=ann), field(0) + 1)
        assert same_bits(sk.load("x", device=ann), field(1))
        assert list(servers.root.glob(f"disks/*/versions/{pin.version.folder}"))
        pin.release()
        eventually(lambda: not list(servers.root.glob(f"disks/*/versions/{pin.version.folder}")))
        with pytest.raises(sk.StoreError, match="not yours"):
            sk.save(sk.ones(3, device=ann), "~bob/x")
        assert main(["store", "rm", "--force", servers.url, "~bob/x"]) == 1
        assert main(["store", "ls", servers.url]) == 0
        assert [x.split("\t")[::3] for x in capsys.readouterr().out.splitlines()] == [
            ["x", "ok"],
            ["~bob/x", "shared with you"],
        ]
        assert main(["store", "share", servers.url, "x", "*"]) == 0
        assert same_bits(sk.load("~ann/x", device=bob), field(1))
        sk.share("x", [], device=bob)
        with pytest.raises(sk.StoreError, match="not shared with you"):
            sk.load("~bob/x", device=ann)
    servers.become(None)
    assert main(["store", "rm", servers.url, "~bob/x"]) == 1
    assert main(["store", "rm", "--force", servers.url, "~bob/x"]) == 0


def test_a_reader_is_told_that_a_name_is_no_longer_shared(servers):
    servers.start(0, 1, 2)
    with servers.mesh("bob") as bob, servers.mesh("ann") as ann:
        sk.save(sk.asarray(field(0), device=bob), "x")
        sk.share("x", "ann", device=bob)
        held = sk.load("~bob/x", device=ann)
        sk.share("x", [], device=bob)
        with pytest.raises(sk.StoreError, match="has stopped sharing") as refusal:
            held.to_numpy()
        assert "failing" not in str(refusal.value)
        sk.share("x", "ann", device=bob)
        assert same_bits(held, field(0))


def test_sharing_outlasts_a_save_that_is_committing_but_not_a_removal(servers, monkeypatch):
    def save_while_sharing_with(readers):
        def share_first(*arguments, commit=Catalog._commit):
            bob._store.share("x", readers)
            return commit(*arguments)

        with monkeypatch.context() as patch:
            patch.setattr(Catalog, "_commit", share_first)
            sk.save(sk.ones(3, device=bob), "x")

    def is_shown_to_ann():
        """By the servers, whatever her own library makes of it."""
        with ann._store.catalog() as catalog:
            membership, disks = catalog.view().membership, catalog.answering()
            replies = catalog.disk_pool.ask(disks, "read", membership, key_of("x", "bob")).values()
            assert len(catalog.versions()) == any("ticket" in x["entry"]["record"] for x in replies)
            return bool(catalog.versions())

    servers.start(0, 1, 2)
    with servers.mesh("bob") as bob, servers.mesh("ann") as ann:
        sk.save(sk.ones(3, device=bob), "x")
        save_while_sharing_with(["ann"])
        assert is_shown_to_ann() and int(sk.load("~bob/x", device=ann).sum()) == 3
        save_while_sharing_with([])
        assert not is_shown_to_ann()
        sk.share("x", "ann", device=bob)
        bob._store.remove("x")
        sk.save(sk.ones(3, device=bob), "x")
        assert not is_shown_to_ann()


def test_a_disk_that_missed_a_revocation_gives_no_ticket_for_a_later_save(servers):
    """It has missed it by the time of the save, and then also all that the save did to tell it."""

    def tickets_for_ann():
        with ann._store.catalog() as catalog:
            membership, disks = catalog.view().membership, catalog.answering()
            replies = catalog.disk_pool.ask(disks, "read", membership, key).values()
            assert len(replies) == 3
            return [x for x in replies if "ticket" in x["entry"]["record"]]

    servers.start(0, 1, 2)
    key = key_of("x", "bob")
    with servers.mesh("bob") as bob, servers.mesh("ann") as ann:
        sk.save(sk.ones(3, device=bob), "x")
        sk.share("x", "ann", device=bob)
        assert len(tickets_for_ann()) == 3
        record = servers.root / "disks/machine-2/records" / readers_key(key)
        as_it_was = record.read_bytes()
        sk.share("x", [], device=bob)
        record.write_bytes(as_it_was)
        sk.save(sk.zeros(3, device=bob), "x")
        assert not tickets_for_ann()
        record.write_bytes(as_it_was)
        assert not tickets_for_ann()


def test_nor_does_it_if_the_name_was_shared_by_a_machine_whose_clock_is_ahead(servers, monkeypatch):
    def as_if_later(*arguments):
        with monkeypatch.context() as patch:
            patch.setattr("time.time_ns", lambda now=time.time_ns: now() + 120 * 10**9)
            set_readers(*arguments)

    servers.start(0, 1, 2)
    key, set_readers = key_of("x", "bob"), Catalog._set_readers
    monkeypatch.setattr(Catalog, "_set_readers", as_if_later)
    with servers.mesh("bob"):
        sk.save(sk.ones(3), "x")
        sk.share("x", "ann")
        stale = servers.root / "disks/machine-2/records" / readers_key(key)
        as_it_was = stale.read_bytes()
        sk.share("x", [])
        sk.save(sk.zeros(3), "x")
    servers.stop(0, 1)  # or they would put it right
    stale.write_bytes(as_it_was)
    servers.become("ann")
    with standalone.Standalone(f"disks://{servers._entries[2]}").catalog() as catalog:
        reply = catalog.disk_pool.call("machine-2", "read", catalog.view().membership, key)
    assert "ticket" not in reply["entry"]["record"]


def test_no_request_of_one_person_touches_anothers_save(servers):
    """Ann knows every path and commit ID of Bob's, and has the ticket that he gave to Carl."""
    servers.start(0, 1, 2)
    with servers.mesh("bob"):
        sk.save(sk.asarray(field(0)), "x")
        sk.share("x", "carl")
    servers.become("carl")
    version = standalone.Standalone(servers.url).find("~bob/x")
    saved, (key, commit_id) = version.arrays[None], split_version(version.folder)
    path = saved.key((0, 0))
    chunk = next(servers.root.glob(f"disks/*/versions/{path}")).read_bytes()
    before = {x: x.read_bytes() for x in servers.root.glob("disks/**/*") if x.is_file()}
    servers.become("ann")
    with standalone.Standalone(servers.url).catalog() as catalog:
        membership, disk, high = (
            catalog.view().membership,
            saved.homes[0][0],
            "f" * 16 + "-" + "0" * 8,
        )
        own, theirs = key_of("x", "ann"), pin_name(version.folder, "0" * 8, "carl")
        forged = {"name": "x", "owner": "ann", "version": high, "arrays": [[None, saved]]}
        attacks = [
            ("get", path, ""),
            ("get", path, version.ticket),
            ("get", f"{own}-{commit_id}/../{path}", ""),
            ("get", path, "", 0, 9),
            ("get", path, version.ticket, -9, 9),
            ("put", path, crc(chunk), chunk),
            ("repair", path, crc(chunk), chunk),
            ("append", path, ("0" * 8, "", 0, True, True), crc(chunk), chunk),
            ("abandon", path, "0" * 8),
            ("fetch", path, len(chunk), "", 1, {"machine-0": ["127.0.0.1", servers.ports[0]]}),
            ("is_sound", path, len(chunk), ""),
            ("sizes", saved.folder),
            ("begin", {path: "text"}),
            ("finish", saved.folder, ["c.0.0"]),
            ("finish_all", {saved.folder: ["c.0.0"]}),
            ("entry_if_tagged", key, ""),
            ("renew", version.folder),
            ("drop", version.folder),
            ("pin", [theirs]),
            ("pin", {pin_name(version.folder, "0" * 8, "ann"): ""}),
            ("pin", {pin_name(version.folder, "0" * 8, "ann"): version.ticket}),
            ("pin", {pin_name(f"{own}-{commit_id}", "0" * 8, "carl"): ""}),
            ("unpin", [theirs]),
            ("retire", f"{own}-{commit_id}", forged),
            ("reserve", membership, key, high),
            ("promise", membership, key, high),
            ("accept", membership, key, high, {"version": "", "arrays": None}),
            ("accept", membership, own, high, forged),
            ("prepare", membership, high),
            ("propose", membership, high, membership),
            ("install", [membership.store, 99, membership.members], {}),
            ("put_manifest", version.folder, membership.store, 0, b"{}"),
            ("put_manifest", f"{own}-{commit_id}", membership.store, 99, b"{}"),
            ("get_manifest", version.folder, 0, ""),
            ("get_manifest", version.folder, 0, version.ticket),
            ("get_manifest", f"{own}-{commit_id}/../{version.folder}", 0, ""),
            ("hash_manifest", version.folder, 1),
            ("resign", membership),
            ("note_place", "0" * 16),
            ("note_company", {disk: "0" * 16}),
            ("contents",),
            ("note_scrub",),
            ("since_scrub",),
            ("recount",),
            ("uncache", [path]),
            ("readers", readers_key(key)),
            ("note_readers", {readers_key(key): (high, [])}),
        ]
        attacks += [("many", x[0], [x[1:]]) for x in attacks if x[1:] and isinstance(x[1], str)]
        harmless = {"room", "is_busy", "pins", "versions", "retired"}
        assert {x[0] for x in attacks} >= (Disk._METHODS | Voter.WRITES) - harmless
        for attack in attacks:
            with pytest.raises(OSError, match=r"not allowed|not a name"):
                catalog.disk_pool.call(disk, *attack)
        looks = [
            ("read", membership, key),
            ("entries", membership),
            ("versions",),
            ("pins",),
            ("retired",),
        ]
        seen = str([catalog.disk_pool.call(disk, *poll) for poll in looks])
        assert "float64" not in seen and version.folder not in seen
    assert {x: x.read_bytes() for x in before} == before
    with servers.mesh("carl"):
        assert same_bits(sk.load("~bob/x"), field(0))


def test_no_record_of_one_person_stops_the_repair_of_anothers_save(servers):
    """Those that are refused are put on the disks all the same, as by an older server."""
    servers.start(0, 1, 2)
    with servers.mesh("zoe"):
        sk.save(sk.asarray(field(0)), "x")
    victim = chunk_files(servers.root)[0]
    servers.become("bob")
    commit_id, sound_chunk = f"{1:016x}-{0:08x}", b"1" + crc(b"1").to_bytes(4, "little")

    def array(name, shape, dtype="uint8", chunk=(1,), homes=([],)):
        folder = f"{key_of(name, 'bob')}-{commit_id}/data"
        return {"arrays": [[None, [folder, shape, dtype, 1, chunk, [2**62] * len(chunk), homes]]]}

    refused = {
        "number": {"arrays": 0},
        "nest": {"arrays": None, "note": [[[]]]},
        "readers": {"arrays": None, "readers": [[[]]]},
        "zero": array("zero", [5], chunk=[0]),
        "homes": array("homes", [5], homes=[]),
        "chunk": array("chunk", [5], chunk=[2**40]),
        "dtype": array("dtype", [1], "junk"),
    }
    taken = {
        "empty": array("empty", [0, 2**60], chunk=[1, 1], homes=[]),
        "vast": array("vast", [2**60]),
    }
    with standalone.Standalone(servers.url).catalog() as catalog:
        membership, disks = catalog.view().membership, list(catalog.disk_pool.addresses)
        for name, fields in (refused | taken).items():
            record = {"name": name, "owner": "bob", "version": commit_id} | fields
            request = "accept", membership, key_of(name, "bob"), commit_id, record
            assert bool(catalog.disk_pool.ask(disks, *request)) == (name in taken), name
            for disk in disks:
                Disk(f"{servers.root}/disks/{disk}").call(*request)
        folder = refused["dtype"]["arrays"][0][1][0]
        catalog.disk_pool.call(disks[0], "begin", {f"{folder}/zarr.json": ""})
        catalog.disk_pool.call(disks[0], "put", f"{folder}/c.0", crc(sound_chunk), sound_chunk)
    count = len(chunk_files(servers.root))
    victim.unlink()
    eventually(lambda: len(chunk_files(servers.root)) == count)
    with pytest.raises(sk.StoreError, match="makes no sense"):
        standalone.Standalone(servers.url).find("number")


def test_the_servers_repair_by_themselves_and_use_every_folder(servers):
    def more(k):
        return [servers.root / f"second-{k}"]

    def copies(*ks):
        folders = [x for k in ks for x in (servers.root / f"disks/machine-{k}", *more(k))]
        return [len(chunk_files(folder)) for folder in folders]

    data = field(0, (2000, 2500))
    servers.start(0, 1, 2, more=more)
    with servers.mesh("ann") as mesh:
        sk.save(sk.asarray(data), "x")
        count = len(list(mesh._store.find("x").arrays[None].indices()))
        assert all(copies(0, 1, 2))
        servers.stop(0)
        eventually(lambda: sum(copies(1, 2)) == 2 * count)
        sk.save(sk.ones(3), "y")
        servers.stop(1, 2)
        servers.start(2)  # which remembers its second folder
        assert same_bits(sk.load("x"), data)


def old_stores(folder):
    """Written by commit a94d961. In "disks", a fourth machine was lost and its chunks repaired."""
    with tarfile.open(Path(__file__).with_name("written-by-a94d961.tar.xz")) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # it came in 3.11.4
        archive.extractall(folder)


def assert_has_old_arrays():
    assert same_bits(sk.load("run/grid"), GRID)
    assert same_bits(sk.load("small")["n"], np.arange(5))
    with pytest.raises(FileNotFoundError):
        sk.load("gone")


@pytest.mark.parametrize("kind", ["plain", "disks"])
@pytest.mark.filterwarnings("ignore:this store is one folder")
def test_a_store_from_before_names_had_owners_loads_and_takes_saves(tmp_path, kind):
    old_stores(tmp_path)
    shutil.rmtree(tmp_path / "disks/machine-0")
    with sk.Mesh(3, store=begun(tmp_path / kind)):
        assert_has_old_arrays()
        sk.save(sk.load("run/grid") + 1, "run/grid")
        assert same_bits(sk.load("run/grid"), GRID + 1)


def test_old_disks_are_served_to_everybody_and_replaced_by_nobody(servers):
    old_stores(servers.root)
    servers.start(0, 1, 2)
    with servers.mesh("ann"):
        assert_has_old_arrays()
        assert main(["store", "rm", servers.url, "small"]) == 1
        sk.save(sk.load("run/grid") + 1, "run/grid")
        assert same_bits(sk.load("run/grid"), GRID + 1) and same_bits(sk.load("~/run/grid"), GRID)
    with servers.mesh("bob"):
        assert_has_old_arrays()


def test_a_lab_sets_up_a_store_under_an_account_of_its_own():
    run_in_lab(set_up_a_store)


def serve_and_admit(lab):
    disks = "--disks=10.88.0.1,10.88.0.2,10.88.0.3"
    for user in (ALICE, BOB):
        os.unlink(f"{user}/.skerry/secret")
    servers = [
        lab.start(NODE, [*CLI, "store", "serve", disks, f"--data=d{k}"], k) for k in (1, 2, 3)
    ]
    assert all("is serving" in server.stdout.readline() for server in servers)
    assert "began" in lab.run(NODE, [*CLI, "store", "init", "disks://10.88.0.1"])
    for user, name in ((ALICE, "alice"), (BOB, "bob")):
        credentials = lab.run(NODE, [*CLI, "store", "admit", name])
        assert name in lab.start(user, [*CLI, "store", "join"]).communicate(credentials)[0]
    return servers


def set_up_a_store():
    def on_mesh(user, code):
        return lab.run(user, script(f"with sk.Mesh(2, store='disks://10.88.0.2'): {code}"))

    _servers = serve_and_admit(lab := Lab(nodes=False))
    assert on_mesh(BOB, "sk.save(sk.full((600, 600), 2.0), 'thesis')") == ""
    assert on_mesh(ALICE, "sk.save(sk.zeros(3), 'thesis')") == ""
    assert on_mesh(BOB, "print(sk.load('thesis').sum())") == "720000.0"
    posing = "os.environ['SKERRY_USER'] = 'bob'; sk.load('~bob/thesis')"
    assert "not shared with you" in on_mesh(ALICE, posing)
    assert "skerry store admit" in on_mesh(STRANGER, "sk.load('~bob/thesis')")
    chunk = chunk_files(Path(str(NODE)).absolute())[0]
    assert "Permission denied" in lab.run(ALICE, script(f"open({str(chunk)!r})"), machine=1)


def test_names_belong_to_their_owners_under_slurm():
    run_in_lab(own_names_under_slurm)


def own_names_under_slurm():
    """Workers run on the very machines that have the disks, under their owners' accounts."""
    slurm = Slurm()
    _servers = serve_and_admit(slurm.lab)
    alice, bob = Notebook(slurm, ALICE), Notebook(slurm, BOB)
    for value, person in enumerate((alice, bob), 1):
        person("mesh = sk.Mesh(3, cluster='slurm', machines=3, store='disks://10.88.0.2')")
        assert not person(f"sk.save(sk.full((600, 600), {value}), 'thesis')")
    assert len(slurm.jobs("RUNNING")) == 2
    assert bob("print(int(sk.load('thesis').max()))") == "2"
    assert "not shared with you" in bob(
        "os.environ['SKERRY_USER'] = 'alice'; sk.load('~alice/thesis')"
    )
    assert "not yours" in bob("sk.save(sk.zeros(3), '~alice/thesis')")
    chunks = [str(x) for x in chunk_files(Path(str(NODE)).absolute())]
    pry = (
        f"lambda _: np.array(sum(os.access(x, os.R_OK) or os.access(x, os.W_OK) for x in {chunks}))"
    )
    assert (
        chunks and bob(f"print(int(sk.local_map({pry}, placements=(sk.Partial('sum'),))))") == "0"
    )
    assert not alice("sk.share('thesis', 'bob')")
    assert not bob("hers = sk.load('~alice/thesis')")
    assert "not yours" in bob("mesh._store.remove('~alice/thesis')")
    assert not alice("sk.save(sk.zeros(3), 'thesis')")
    assert bob("mesh.release(); print(int(hers.sum()))").endswith("360000")
    assert not alice("sk.share('thesis', [])")
    assert "not shared with you" in bob("sk.load('~alice/thesis')")


def test_a_save_whose_record_the_servers_would_refuse_is_refused_before_it_writes(
    servers, monkeypatch
):
    """The limit is lowered, since it takes a petabyte to reach the real one."""
    monkeypatch.setattr("skerry.io.store.saving.LONGEST_MANIFEST", 130 * 3350)
    servers.start(0, 1, 2)
    servers.become("ann")
    spec = Spec(Layout.replicated((1,), (2**34,)), np.dtype(float))
    store, specs = standalone.Standalone(servers.url), {f"x{k}": spec for k in range(140)}
    with store.catalog() as catalog, catalog.saving("x") as version:
        staged_write = StagedWrite(catalog, version, dict.fromkeys(catalog.answering(), math.inf))
        with pytest.raises(sk.StoreError, match=r"140 arrays is too long .* several names"):
            staged_write.begin(specs, {})
        version.arrays.clear()
        staged_write.begin(dict(list(specs.items())[:120]), {})
        version.arrays.update({k: x.with_blank_marks() for k, x in version.arrays.items()})
    assert len(store.find("x").arrays) == 120


def test_nobody_waits_for_the_repair_of_one_who_has_far_more(servers, monkeypatch):
    servers.start(0, 1, 2)
    for person, names in ("ann", "abc"), ("bob", "d"):
        with servers.mesh(person):
            for name in names:
                sk.save(sk.ones(3), name)
    order, inspect = [], repair.inspect

    def noting(catalog, version, **options):
        order.append(version.name)
        return inspect(catalog, version, **options)

    servers.become(None)
    monkeypatch.setattr(repair, "inspect", noting)
    with standalone.Standalone(servers.url).catalog() as catalog:
        repair.repair(catalog, deep=False)
    assert order == ["~bob/d", "~ann/a", "~ann/b", "~ann/c"]


@pytest.mark.parametrize(
    "name", ["[" * 10**5, r'"\ud800"', r'"\u001b[2J\n~ann/x"', '"x"'], ids=range(4)
)
def test_what_one_person_writes_neither_ends_nor_forges_a_listing(servers, capsys, name):
    """Bob names chunks that have no record, and makes up a disk for a record that has no chunks."""
    servers.start(0, 1, 2)
    with servers.mesh("ann"):
        sk.save(sk.ones(3), "x")
    servers.become("bob")
    with standalone.Standalone(servers.url).catalog() as catalog:
        (membership, voter_states), commit_id = catalog.view(), f"{1:016x}-{0:08x}"
        text = f'{{"attributes": {{"skerry_name": {name}}}}}'
        files = {f"{key_of('a', 'bob')}-{commit_id}/zarr.json": text}
        assert catalog.disk_pool.ask(list(voter_states), "begin", files)
        key, homes = key_of("b", "bob"), [["\x1b[2J\n~ann/x"]]
        arrays = [[None, [f"{key}-{commit_id}/data", [1], "int8", 1, [1], [1], homes]]]
        record = {"name": "b", "owner": "bob", "version": commit_id, "arrays": arrays}
        assert catalog.disk_pool.ask(
            list(voter_states), "accept", membership, key, commit_id, record
        )
    servers.become(None)
    assert main(["store", "ls", servers.url]) == 0
    names = [line.partition("\t")[0] for line in capsys.readouterr().out.splitlines()]
    assert names == ["~ann/x", "~bob/b", key_of("a", "bob")]


@pytest.mark.parametrize(("owner", "mode"), [(62201, 0o755), (0, 0o1777)])
def test_a_drive_that_is_no_longer_mounted_does_not_stop_its_disk(servers, owner, mode):
    """What is left is its mount point, or a folder that somebody else has made in its place."""
    servers.start(0, 1, 2, more=lambda k: [servers.root / f"drive-{k}"])
    with servers.mesh("ann"):
        sk.save(sk.asarray(GRID), "before")
    servers.stop(0)
    shutil.rmtree(drive := servers.root / "drive-0")
    drive.mkdir()
    drive.chmod(mode)
    try:
        os.chown(drive, owner, -1)
    except OSError:
        pytest.skip("it needs root, to give a folder away")
    servers.start(0)
    servers.become(None)
    assert main(["store", "repair", servers.url]) == 0
    servers.stop(2)
    with servers.mesh("ann"):
        sk.save(sk.load("before") + 1, "after")
        assert same_bits(sk.load("after"), GRID + 1)
    assert not os.listdir(drive)


def drive_of(root):
    return lambda k: [root / f"drive-{k}"]


def test_a_restored_backup_leaves_the_live_stores_further_drives_alone(servers, monkeypatch):
    servers.start(0, 1, 2, more=drive_of(live := servers.root))
    with servers.mesh("ann"):
        sk.save(sk.asarray(GRID), "x")
    servers.stop(0, 1, 2)
    (restored := live / "restored").mkdir()
    subprocess.run(["cp", "-a", live / "disks", *live.glob("drive-*"), restored], check=True)
    servers.start(0, 1, 2, more=drive_of(live))
    with servers.mesh("ann"):
        sk.save(sk.asarray(GRID + 1), "x")
    servers.stop(0, 1, 2)
    before = sorted(live.glob("drive-*/**/*"))

    servers.root = restored
    servers.start(0, 1, 2, more=drive_of(restored))
    with servers.mesh("ann"):
        assert same_bits(sk.load("x"), GRID)
        sk.save(sk.asarray(GRID + 2), "x")
    servers.stop(0, 1, 2)
    assert sorted(live.glob("drive-*/**/*")) == before

    servers.root = live
    servers.start(0, 1, 2)  # Their drives are remembered.
    with servers.mesh("ann"):
        assert same_bits(sk.load("x"), GRID + 1)


@pytest.mark.parametrize("history", ["moved", "copied", "listed by 212931b"])
def test_a_drive_that_may_be_another_disks_must_be_named_once(servers, history):
    servers.start(0, 1, 2, more=drive_of(servers.root))
    with servers.mesh("ann"):
        sk.save(sk.asarray(GRID), "x")
    servers.stop(0, 1, 2)
    first, drive = servers.root / "disks/machine-0", servers.root / "drive-0"
    if history == "moved":
        first = first.rename(servers.root / "moved")
    elif history == "copied":
        subprocess.run(["cp", "-a", first, first := servers.root / "copied"], check=True)
    else:
        (first / "folders").write_text(str(drive))
    serve = [sys.executable, *CLI, "store", "serve", f"--data={first}"]
    serve += [f"--disks=machine-0=127.0.0.1:{servers.ports[0]}"]
    refused = subprocess.run(serve, capture_output=True, text=True, timeout=60)
    assert refused.returncode and f"--data {drive}" in refused.stderr
    if history == "moved":
        first.rename(servers.root / "disks/machine-0")
    servers.start(0, more=drive_of(servers.root))
    servers.stop(0)
    servers.start(0, 1)
    with servers.mesh("ann"):
        assert same_bits(sk.load("x"), GRID)


@pytest.mark.parametrize("role", ["first", "further"])
@pytest.mark.parametrize("is_restarted", [True, False])
def test_a_drive_that_is_given_to_another_disk_is_left_to_it(tmp_path, role, is_restarted):
    def start(*folders):
        code = "import sys, pathlib, skerry.node.config as c\n"
        code += "c.lasting_name(c.claim_all([*map(pathlib.Path, sys.argv[1:])]), 'n', None, None)"
        subprocess.run([sys.executable, "-c", code, *folders], check=True, timeout=60)
        return Disk(str(folders[0]), is_private=True)

    first, drive = tmp_path / "first", tmp_path / "drive"
    disk = start(first, drive)
    assert not disk.versions()
    shutil.rmtree(drive)
    other = start(drive) if role == "first" else start(tmp_path / "other", drive)
    version = f"{key_of('x', 'ann')}-{'0' * 16}-{'0' * 8}"
    other.begin({f"{version}/zarr.json": "{}"})
    disk = start(first) if is_restarted else disk
    assert not disk.versions()
    disk.drop(version)
    assert (drive / "versions" / version).exists() and other.sizes(version)


def test_a_remembered_drive_is_refused_to_another_server(servers):
    servers.start(0, more=drive_of(servers.root))
    servers.stop(0)
    servers.start(0)
    serve = [sys.executable, *CLI, "store", "serve", f"--data={servers.root / 'drive-0'}"]
    serve += [f"--disks=machine-1=127.0.0.1:{servers.ports[1]}"]
    refused = subprocess.run(serve, capture_output=True, text=True, timeout=30)
    assert refused.returncode and "another node is using" in refused.stderr
    servers.stop(0)
    (servers.root / "drive-0/versions/a-save").mkdir(parents=True)
    serve.insert(-2, f"--data={servers.root / 'other'}")
    refused = subprocess.run(serve, capture_output=True, text=True, timeout=30)
    assert refused.returncode and "would be cleared away" in refused.stderr


def test_an_old_command_does_not_take_back_a_drive_that_was_given_away(servers):
    drive = servers.root / "drive"
    for k in (0, 1):
        shutil.rmtree(drive, ignore_errors=True)
        servers.start(k, more=lambda _: [drive])
        servers.stop(k)
    (drive / "versions/a-save").mkdir(parents=True)
    serve = [sys.executable, *CLI, "store", "serve", f"--data={servers.root / 'disks/machine-0'}"]
    serve += [f"--data={drive}", f"--disks=machine-0=127.0.0.1:{servers.ports[0]}"]
    refused = subprocess.run(serve, capture_output=True, text=True, timeout=30)
    assert refused.returncode and "would be cleared away" in refused.stderr


@pytest.mark.parametrize("harm", ["a purge", "a backup without hidden files"])
def test_further_drives_outlast_the_loss_of_old_files(servers, harm):
    servers.start(0, 1, 2, more=drive_of(servers.root))
    with servers.mesh("ann"):
        sk.save(sk.ones(3), "first")
        own = [*servers.root.rglob(".node"), *servers.root.rglob("folders")]
        for path in own:
            os.utime(path, (0, 0))
        sk.save(sk.asarray(GRID), "x")
    if harm == "a purge":
        eventually(lambda: all(path.stat().st_mtime for path in own), 30)
    servers.stop(0, 1, 2)
    for path in servers.root.rglob(".node") if harm != "a purge" else ():
        path.unlink()
    servers.start(0, 1, 2, more=drive_of(servers.root))
    with servers.mesh("ann"):
        assert same_bits(sk.load("x"), GRID)


def as_an_older_release(patch):
    """212931b knows only the copy of the readers that is in a save's record."""
    patch.setattr(Catalog, "_set_readers", lambda *_: None)
    patch.setattr(Catalog, "_sharing", lambda *_: None)


def assert_hidden_from_ann(servers):
    with servers.mesh("ann") as ann, ann._store.catalog() as catalog:
        membership, disks = catalog.view().membership, catalog.answering()
        replies = catalog.disk_pool.ask(disks, "read", membership, key_of("x", "bob")).values()
        assert replies and not any("ticket" in x["entry"]["record"] for x in replies)


def test_a_revocation_by_an_older_release_outlasts_the_upgrade(servers, monkeypatch):
    servers.start(0, 1, 2)
    with servers.mesh("bob"):
        sk.save(sk.ones(3), "x")
        sk.share("x", "ann")
    servers.become(None)  # Its requests are not judged, as nobody's were by the older servers.
    with monkeypatch.context() as patch:
        as_an_older_release(patch)
        assert main(["store", "share", "--force", servers.url, "~bob/x"]) == 0
    assert_hidden_from_ann(servers)
    with servers.mesh("bob"):
        sk.save(sk.zeros(3), "x")
    assert_hidden_from_ann(servers)


def test_a_name_that_an_older_release_began_anew_stays_private(servers, monkeypatch):
    servers.start(0, 1, 2)
    with servers.mesh("bob") as bob:
        sk.save(sk.ones(3), "x")
        sk.share("x", "ann")
        with monkeypatch.context() as patch:
            as_an_older_release(patch)
            bob._store.remove("x")
            sk.save(sk.ones(3), "x")
        sk.save(sk.zeros(3), "x")
    assert_hidden_from_ann(servers)
    with servers.mesh("bob"):
        sk.share("x", "ann")
    with servers.mesh("ann"):
        assert same_bits(sk.load("~bob/x"), np.zeros(3))


@pytest.mark.parametrize("away", [(1,), (0, 1)])
def test_a_save_waits_for_servers_that_are_being_restarted(servers, away):
    del servers._entries[2]
    servers.start(0, 1)
    with servers.mesh("ann"):
        sk.save(sk.asarray(GRID), "x")
        servers.stop(*away)
        (restart := threading.Timer(2, servers.start, away)).start()
        try:
            sk.save(sk.asarray(GRID + 1), "x")
        finally:
            restart.join()
        assert same_bits(sk.load("x"), GRID + 1)


def test_an_array_that_was_loaded_before_a_machine_was_added_is_read_from_that_too(servers):
    data, added = field(0, (2000, 2500)), servers._entries.pop()
    servers.start(0, 1)
    with servers.mesh("ann") as mesh:
        sk.save(sk.asarray(data), "x")
        x = sk.load("x")
        assert float(x[0, 0]) == data[0, 0]
        servers._entries.append(added)
        servers.stop(0, 1)
        servers.start(0, 1, 2)
        sk.save(sk.ones(3), "y")  # or else the next renewal of its pins tells it of the machine
        count = len(list(mesh._store.find("x").arrays[None].indices()))
        servers.stop(0)
        added = servers.root / "disks/machine-2"
        eventually(lambda: sum(x.suffix != ".draft" for x in chunk_files(added)) > count)
        servers.stop(1)
        assert same_bits(x, data)


def test_an_array_that_was_loaded_before_servers_moved_is_read_where_they_are_now(servers):
    data = field(0, (2000, 2500))
    servers.start(0, 1, 2)
    with servers.mesh("ann"):
        sk.save(sk.asarray(data), "x")
        x = sk.load("x")
        assert float(x[0, 0]) == data[0, 0]
        del servers.ports[1:]
        servers.add(2)
        servers.stop(0, 1, 2)
        servers.start(0, 1, 2)
        sk.save(sk.ones(3), "y")  # or else the next renewal of its pins tells it of the move
        servers.stop(0)
        assert same_bits(x, data)


def test_verify_does_not_pass_what_it_has_not_looked_at(servers):
    servers.start(0, 1, 2)
    with servers.mesh("ann"):
        sk.save(sk.asarray(field(0)), "x")
        sk.share("x", "olga")
    servers.become("olga")
    as_operator = ["store", "verify", servers.url, f"--secret-file={servers.root}/secret"]
    assert main(as_operator) == 0
    for path in chunk_files(servers.root / "disks"):
        path.unlink()
    assert main(as_operator) == 1
    assert main(["store", "verify", servers.url, "~ann/x"]) == 1


def test_servers_with_the_old_list_lead_to_those_that_have_been_added(servers):
    """Two machines join, and the two servers that the URL names are yet to be restarted."""
    servers.start(0, 1, 2)
    with servers.mesh(None):
        sk.save(sk.asarray(field(0)), "x")
    servers.add(2)
    servers.start(3, 4)
    servers.stop(0)
    servers.start(0)
    assert main(["store", "repair", servers.url_of(0)]) == 0
    with sk.Mesh(2, store=begun(servers.url_of(1, 2))):
        assert same_bits(sk.load("x"), field(0))
        sk.save(sk.ones(3), "y")


def test_a_pause_while_asked_for_its_list_is_not_counted_towards_the_next(servers, monkeypatch):
    def pause_during(method):
        servers.processes[0].send_signal(signal.SIGSTOP)
        eventually(lambda: not disk_pool.ask(["machine-0"], method) and bool(disk_pool.silent))
        since = disk_pool.still_silent()["machine-0"]
        servers.processes[0].send_signal(signal.SIGCONT)
        return since

    servers.start(0)
    servers.become(None)
    monkeypatch.setattr("skerry.net.rpc.SILENCE", 1.0)
    with contextlib.closing(
        DiskPool(standalone.Standalone(servers.url_of(0)).addresses())
    ) as disk_pool:
        pause_during("disks")
        eventually(lambda: disk_pool.ask_again(math.inf) and disk_pool.ask(["machine-0"], "seat"))
        answered = time.monotonic()
        assert pause_during("seat") >= answered


def test_a_ticket_lapses_on_every_disk_when_its_holder_is_left_out_and_only_then(servers):
    def serving():
        with ann._store.catalog() as catalog:
            request = "get_manifest", pin.version.folder, 0, pin.version.ticket
            return len(catalog.disk_pool.ask(catalog.answering(), *request))

    servers.start(0, 1, 2)
    with servers.mesh("bob") as bob, servers.mesh("ann") as ann:
        for name in "xy":
            sk.save(sk.ones(3, device=bob), name)
            sk.share(name, "ann", device=bob)
        pin, other = ann._store.pin("~bob/x"), ann._store.pin("~bob/y")
        sk.share("x", ["ann", "carl"], device=bob)
        bob._store.remove("x")
        sk.save(sk.ones(3, device=bob), "x")
        assert serving() == 3
        sk.share("x", "carl", device=bob)
        assert serving() == 0
        with ann._store.catalog() as catalog:
            assert not catalog.pin({pin.name: pin.version.ticket})
            assert catalog.pin({x.name: x.version.ticket for x in (pin, other)})
        shutil.rmtree(servers.root / "disks/machine-2/readers")  # as if it had been away
        eventually(lambda: serving() == 0)


@pytest.mark.parametrize("readers", [["ann", "eve"], []])
def test_a_server_that_was_stopped_asks_who_may_read_before_it_takes_a_ticket(servers, readers):
    def manifest():
        with contextlib.closing(DiskPool(anns.addresses())) as disk_pool:
            return disk_pool.call("machine-2", "get_manifest", version.folder, 0, version.ticket)

    servers.start(0, 1, 2, options=lambda _: ["--repair-after=600"])
    with servers.mesh("bob"):
        sk.save(sk.ones(3), "x")
        sk.share("x", "ann")
        servers.become("ann")
        with contextlib.closing(standalone.Standalone(servers.url)) as anns:
            version = anns.find("~bob/x")
        eventually((servers.root / f"disks/machine-2/manifests/{version.folder}/0").exists, 60)
        servers.stop(2)
        sk.share("x", readers)
    servers.stop(0, 1)
    servers.start(2)
    with pytest.raises(OSError, match="too few voting disks"):
        manifest()
    servers.start(1)
    with contextlib.nullcontext() if readers else pytest.raises(PermissionError):
        assert manifest()
