"""Saves outlive a rack, and with three copies any two machines."""

import errno
import math
import shutil
import sys
from collections import Counter

import numpy as np
import pytest

import skerry as sk
from skerry.io.store import repair
from skerry.io.store.disks.disk import Disk
from skerry.io.store.homes import Homes
from skerry.io.store.protocol.reconfiguration import View
from skerry.io.store.protocol.terms import Membership
from skerry.io.store.saving import StagedWrite
from skerry.io.store.site import GROUP, Site, regroup
from skerry.layout import Layout, Spec
from skerry.node.racks import own_rack
from skerry.tools.cli import main
from tests.io.store.support import chunk_files, field, same_bits
from tests.io.store.test_crashes import load, save, store_at
from tests.io.store.test_identity import mend
from tests.io.store.test_standalone import servers  # noqa: F401
from tests.support.lab import run_in_lab
from tests.support.slurm import Slurm
from tests.support.stores import begun


def racks_of(*sizes):
    racks = [f"r{number}" for number, size in enumerate(sizes) for _ in range(size)]
    return {f"n{k:03}": rack for k, rack in enumerate(racks)}


def view_of(racks, members=()):
    voter_states = {disk: {"rack": rack} for disk, rack in racks.items()}
    return View(Membership("s", 1, tuple(members)), voter_states)


@pytest.mark.parametrize(
    ("sizes", "votes", "outlives_any"),
    [
        ([32] * 16, [1] * 7, True),
        ([9, 9, 9, 1], [2, 2, 2, 1], True),
        ([2, 2, 3], [2, 2, 2], True),
        ([30, 30, 30], [2, 2, 2], True),
        ([1, 1, 1], [1, 1, 1], True),
        ([8, 8], [3, 3], False),
        ([8, 1], [6, 1], False),
        ([9], [7], False),
    ],
)
def test_voters_are_spread_over_racks_and_then_stay(sizes, votes, outlives_any):
    racks = racks_of(*sizes)
    for before in (), sorted(racks)[:7]:
        view = view_of(racks, members := view_of(racks, before).wanted())
        assert sorted(Counter(map(racks.get, members)).values(), reverse=True) == votes
        assert view.wanted() == members and bool(repair.advice_on_racks(view)) != outlives_any
        for away in members:
            assert (
                view_of({k: x for k, x in racks.items() if k != away}, members).wanted() == members
            )


@pytest.mark.parametrize("copies", [2, 3])
@pytest.mark.parametrize("sizes", [[32] * 16, [20, 20], [7, 9, 11], [2, 2, 3], [12]], ids=str)
def test_copies_are_in_different_racks_of_one_group(sizes, copies):
    site, own = Site(racks := racks_of(*sizes)), dict(enumerate(racks))
    layout = Layout.of((len(own),), (50, 50, 540 * len(own), 540), [sk.Shard(2)])
    homes = Homes(dict.fromkeys(racks, math.inf), own, copies, 1, site)
    placed = homes.place("x", Spec(layout, np.dtype(float))).homes
    for disks in placed:
        assert len(set(disks)) == copies and set(disks) <= set(site.group_of(disks[0]))
        assert len(set(map(racks.get, disks))) == min(copies, len(sizes))
    sent = Counter(disk for disks in placed for disk in disks[1:])
    assert max(sent.values()) < 2 * sent.total() / len(racks)  # A small rack is sent more.


def test_groups_stay_while_disks_come_and_go():
    groups = regroup([], racks := racks_of(9, 9, 9))
    assert regroup(groups, dict(list(racks.items())[9:])) == groups
    del racks["n004"]
    (joined,) = (x for x in regroup(groups, racks | {"new": "r0"}) if x not in groups)
    assert {"new", "n004"} <= joined.keys()
    grown = regroup(groups, racks | {f"m{k}": "r3" for k in range(40)})
    assert all(GROUP <= len(x) < 2 * GROUP and len(set(x.values())) > 1 for x in grown)


@pytest.fixture
def racks(monkeypatch):
    """Each folder that is put here gives its rack, as a server would."""

    def call(disk, method, *arguments, real=Disk.call, **more):
        answer, rack = real(disk, method, *arguments, **more), given.get(disk._volume._root.name)
        return answer | {"rack": rack} if method == "seat" else answer

    given = {}
    monkeypatch.setattr(Disk, "call", call)
    return given


def holders(root):
    """Of each file."""
    found = {}
    for path in chunk_files(root):
        found.setdefault(path.parts[-3:], set()).add(path.parts[-5])
    assert found
    return list(found.values())


@pytest.mark.parametrize("disks", ["ABC", "ABCDE", "ABCDEF", "ABCDEFGH"])
def test_three_copies_outlive_two_machines_and_are_made_again(tmp_path, disks):
    save(store_at(tmp_path, disks), 1, copies=3)
    dead = sorted(holders(tmp_path)[0])[:2]
    for disk in dead:
        shutil.rmtree(tmp_path / disk)
    store = store_at(tmp_path, [disk for disk in f"{disks}YZ" if disk not in dead])
    assert len(disks) < 6 or load(store) == 1
    mend(store, dead=dead)
    assert load(store) == 1 and {len(x) for x in holders(tmp_path)} == {3}


def test_repair_parts_what_was_saved_before_there_were_racks_and_keeps_it_apart(tmp_path, racks):
    def is_safe():
        with store.catalog() as catalog:
            return repair.inspect(catalog, catalog.find("x"), deep=False).is_safe

    save(store := store_at(tmp_path, "ABCDEFGH"), 1)
    together = holders(tmp_path)[0]
    racks |= zip(sorted("ABCDEFGH", key=together.__contains__), "11223344")
    assert not is_safe()
    mend(store)
    assert is_safe()
    for rack in "43":
        for disk in (dead := [disk for disk in racks if racks[disk] == rack]):
            shutil.rmtree(tmp_path / disk)
            del racks[disk]
        store = store_at(tmp_path, list(racks))
        assert load(store) == 1
        mend(store, without=dead)
        assert all(len(set(map(racks.get, x))) > 1 for x in holders(tmp_path))


def test_saves_and_repair_keep_to_the_recorded_groups_while_disks_are_away(tmp_path):
    disks = [f"n{k:02}" for k in range(18)]
    with store_at(tmp_path, disks).catalog() as catalog:
        catalog.begin()
        groups = catalog.groups()
    for number in range(4):
        save(store_at(tmp_path, disks), number)
        shutil.rmtree(tmp_path / (dead := min(holders(tmp_path)[0])))
        disks.remove(dead)
        mend(store := store_at(tmp_path, disks), without=[dead])
        assert load(store) == number
        for pair in holders(tmp_path):
            assert sorted(len(pair & group.keys()) for group in groups) == [0, 2]


def test_a_file_that_goes_round_a_full_disk_stays_in_its_group(tmp_path, monkeypatch):
    def put(disk, key, *arguments, real=Disk.put):
        if full.setdefault(key, disk._where) == disk._where:
            raise OSError(errno.ENOSPC, "No space left on device")
        real(disk, key, *arguments)

    store, full = store_at(tmp_path, [f"n{k:02}" for k in range(27)]), {}
    with store.catalog() as catalog:
        catalog.begin()
        groups = catalog.groups()
    monkeypatch.setattr(Disk, "put", put)
    for number in range(4):
        save(store, number)
        assert load(store) == number and len(full) == 2 * (number + 1)
        for pair in holders(tmp_path):
            assert sorted(len(pair & group.keys()) for group in groups) == [0, 0, 2]


@pytest.mark.parametrize("names", ["AB", "ABC"])
def test_a_file_that_goes_round_a_disk_goes_to_a_second_rack_at_once(
    tmp_path, monkeypatch, racks, names
):
    """Or the driver has it copied once more, after all the workers have finished."""

    def put(disk, key, *arguments, real=Disk.put):
        if disk._where.endswith(refusing[key]):
            raise OSError(errno.ENOSPC, "No space left on device")
        real(disk, key, *arguments)

    def begin(staged_write, *arguments, real=StagedWrite.begin):
        real(staged_write, *arguments)
        for saved in staged_write.version.arrays.values():
            refusing[saved.key((0,))] = saved.homes[0][1]

    racks |= {f"n{k:02}": names[k % len(names)] for k in range(12)}
    store, refusing = store_at(tmp_path, list(racks)), {}
    monkeypatch.setattr(Disk, "put", put)
    monkeypatch.setattr(StagedWrite, "begin", begin)
    monkeypatch.setattr("skerry.io.store.disks.hedged_client._LEAST_PATIENCE", 30.0)
    monkeypatch.setattr("skerry.io.store.disks.hedged_client._AFTER_ERROR", 0.0)
    for number in range(10):
        save(store, number)
        assert load(store) == number
        for pair in holders(tmp_path):
            assert len(pair) == len(set(map(racks.get, pair))) == 2


def test_a_disk_that_first_answers_as_a_save_begins_is_given_its_share(tmp_path, monkeypatch):
    def room(disk, real=Disk.room):
        if disk._where.endswith("C") and not refusals:
            refusals.append(disk)
            raise ConnectionRefusedError
        return real(disk)

    def begin(staged_write, *arguments, real=StagedWrite.begin):
        rooms.update(staged_write.room)
        real(staged_write, *arguments)

    refusals, rooms = [], {}
    monkeypatch.setattr(Disk, "room", room)
    monkeypatch.setattr(StagedWrite, "begin", begin)
    save(store_at(tmp_path, "ABC"), 1)
    assert refusals and rooms["C"] > 0


@pytest.mark.parametrize(("disks", "copies"), [("A", 2), ("A", 3), ("AB", 1), ("ABCD", 4)])
def test_copies_that_a_store_cannot_keep_are_refused(tmp_path, disks, copies):
    with pytest.raises(ValueError, match="machines' own disks"):
        save(store_at(tmp_path, disks), 1, copies=copies)


def test_three_copies_need_three_machines_and_a_refusal_loses_nothing(tmp_path):
    with sk.Mesh(2, machines=2, store=begun(tmp_path)):
        sk.save(sk.ones(3), "x", copies=np.int64(2))
        with pytest.raises(sk.StoreError, match="three copies need three machines"):
            sk.save(sk.zeros(3), "x", copies=3)
        for odd in "3", 2.5, True:
            with pytest.raises(TypeError, match="copies"):
                sk.save(sk.zeros(3), "x", copies=odd)
        assert int(sk.load("x").sum()) == 3


def test_saves_and_loads_go_on_with_a_rack_of_three_in_seven_off(servers, capsys):  # noqa: F811
    servers.add(4)
    servers.start(*range(7), options=lambda k: [f"--rack={'aabbccc'[k]}", "--repair-after=600"])
    with servers.mesh("ann"):
        for k in range(6):
            sk.save(sk.asarray(field(k)), f"x{k}", copies=2 + k % 2)
        assert main(["store", "verify", servers.url]) == 0 and not capsys.readouterr().err
        servers.stop(4, 5, 6)
        sk.save(sk.asarray(field(6)), "x6", copies=3)
        assert all(same_bits(sk.load(f"x{k}"), field(k)) for k in range(7))
    assert main(["store", "ls", servers.url]) == 0
    assert "fewer than three sound copies" in capsys.readouterr().out


def test_too_few_racks_are_warned_of(servers, capsys, caplog):  # noqa: F811
    servers.start(0, 1, 2, options=lambda k: [f"--rack={'aab'[k]}"])
    with servers.mesh("ann"):
        sk.save(sk.ones(3), "x")
        sk.save(sk.ones(3), "y")
    assert caplog.text.count("rack a has 2 of the store's 3 voting disks") == 1
    assert main(["store", "ls", servers.url]) == 0 and "rack a has" in capsys.readouterr().err


@pytest.mark.parametrize("given", ["", " r1", "r\n1"])
def test_a_rack_must_be_a_name(given):
    with pytest.raises(ValueError, match="--rack must be a name"):
        own_rack(given)


@pytest.mark.long
def test_racks_come_from_slurms_topology():
    run_in_lab(ask_a_real_slurm)


def ask_a_real_slurm():
    def say(given):
        code = f"from skerry.node.racks import own_rack; print(own_rack({given!r}))"
        return sys.executable, "-c", code

    switches = "left Nodes=n[1-2]", "right Nodes=n3", "top Switches=left,right"
    slurm = Slurm(topology="".join(f"SwitchName={x}\n" for x in switches))
    for node, given, rack in ("n1", None, "left"), ("n3", "slurm", "right"), ("n7", "slurm", ""):
        assert slurm.ask("env", f"SLURMD_NODENAME={node}", *say(given)) == rack
    assert slurm.ask("srun", "-wn3", "env", "PATH=", *say(None)) == "right"
