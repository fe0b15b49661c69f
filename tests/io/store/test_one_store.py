"""A store is one store, of one kind, however it is opened and whoever founds it."""

import contextlib
import os
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import skerry as sk
from skerry.io.store import repair
from skerry.io.store.locations import open_store
from skerry.io.store.standalone import Standalone
from tests.io.store.support import eventually, field, is_whole, same_bits
from tests.io.store.test_crashes import load, save, store_at
from tests.io.store.test_standalone import servers  # noqa: F401
from tests.support.probes import probes_in
from tests.support.stores import begun, kept_by

pytestmark = pytest.mark.filterwarnings("ignore:this store is one folder")


def test_a_cluster_loads_saves_and_repairs_a_folder_of_stand_ins(tmp_path):
    with contextlib.closing(open_store(begun(tmp_path), 2)) as store:
        save(store, 1)
    store = open_store(tmp_path, local=False)
    assert load(store) == 1
    save(store, 2)
    shutil.rmtree(tmp_path / "machine-0/versions")
    with store.catalog() as catalog:
        repair.repair(catalog, deep=True)
    assert is_whole(tmp_path) and load(open_store(tmp_path, idle=True)) == 2


@pytest.mark.parametrize("machines", [(1, 2), (2, 1)])
def test_a_mesh_that_chose_the_other_kind_does_not_say_that_nothing_is_saved(tmp_path, machines):
    with contextlib.ExitStack() as stack:
        first, second = (
            stack.enter_context(contextlib.closing(open_store(tmp_path, n))) for n in machines
        )
        with pytest.raises(sk.StoreError, match="there is no store"):
            load(second)
        first.begin()
        save(first, 1)
        with pytest.raises(sk.StoreError, match="Open the mesh again"):
            load(second)


@pytest.mark.parametrize("machines", [(1, 2), (2, 1)])
def test_nor_does_one_whose_store_was_deleted_and_made_again_as_the_other(tmp_path, machines):
    with contextlib.closing(open_store(begun(root := tmp_path / "store"), machines[0])) as notebook:
        save(notebook, 1)
        assert load(notebook) == 1
        shutil.rmtree(root)
        with contextlib.closing(open_store(begun(root), machines[1])) as script:
            save(script, 2)
        with pytest.raises(sk.StoreError, match="Open the mesh again"):
            load(notebook)


def test_only_one_kind_wins_a_race_to_found_a_store(tmp_path):
    from skerry.io.store import kinds

    def wins(make, *arguments):
        together.wait()
        with contextlib.suppress(OSError):
            make(*arguments)
            return True
        return False

    together = threading.Barrier(2)
    with ThreadPoolExecutor(2) as pool:
        for root in (f"{tmp_path}/{k}" for k in range(100)):
            plain = pool.submit(wins, kinds.make_plain, root)
            stand_ins = pool.submit(wins, kinds.make_stand_ins, root, ["machine-0", "machine-1"])
            assert plain.result() != stand_ins.result()
            assert (kinds.kind_of(root) is kinds.Kind.PLAIN) == plain.result()


def test_stand_ins_that_are_made_during_a_look_are_seen(tmp_path, monkeypatch):
    from skerry.io.store import kinds

    def list_and_be_overtaken(root, real=kinds.stand_ins):
        names = real(root)
        (tmp_path / "machine-0").mkdir(exist_ok=True)
        (tmp_path / ".skerry").unlink(missing_ok=True)
        return names

    (tmp_path / ".skerry").touch()
    monkeypatch.setattr(kinds, "stand_ins", list_and_be_overtaken)
    assert kinds.kind_of(str(tmp_path)) is kinds.Kind.STAND_INS


def test_a_folder_with_both_kinds_or_with_a_part_of_one_is_refused(tmp_path):
    for machines in 1, 2:
        with contextlib.closing(open_store(begun(tmp_path / str(machines)), machines)) as store:
            save(store, machines)
    for part in "1/.skerry", "2/machine-0":
        with pytest.raises(sk.StoreError, match="only a part"):
            open_store(tmp_path / part)
    (tmp_path / "1/.skerry").rename(tmp_path / "2/.skerry")
    with pytest.raises(sk.StoreError, match="two stores"):
        open_store(tmp_path / "2")


def test_disks_of_two_stores_are_named_by_store(tmp_path):
    for folder in "1", "2":
        with contextlib.closing(open_store(begun(tmp_path / folder), 2)) as store:
            save(store, 1)
    (tmp_path / "2/machine-0").rename(tmp_path / "1/machine-2")
    with pytest.raises(sk.StoreError, match=r"stores \(machine-0, machine-1; machine-2\)"):
        load(open_store(tmp_path / "1", idle=True))


def test_a_folders_url_and_its_path_name_one_store(tmp_path):
    with sk.Mesh(1, store=begun(tmp_path / "my saves")):
        sk.save({"records": sk.ones(3), "x": sk.asarray(field(0))}, "machine-1")
    with sk.Mesh(1, store=(tmp_path / "my saves").as_uri()):
        assert same_bits(sk.load("machine-1")["x"], field(0))


def test_a_disk_that_stays_silent_is_never_taken_for_blank(servers, monkeypatch):  # noqa: F811
    monkeypatch.setattr("skerry.net.rpc.SILENCE", 2.0)
    servers.start(0, 1, 2)
    servers.become(None)
    save(Standalone(servers.url), 1)
    servers.stop(0, 1)
    servers.processes[2].send_signal(signal.SIGSTOP)
    for k in 0, 1:
        shutil.rmtree(servers.root / f"disks/machine-{k}")
    servers.start(0, 1)
    store = Standalone(servers.url)
    store.deadline = 1.0
    with store.catalog() as catalog:  # so that the next operation knows which disk is silent
        catalog.disk_pool.ask(list(catalog.disk_pool.addresses), "seat")
    with pytest.raises(sk.StoreError, match="no disk that answers has the store's records"):
        load(store)


@pytest.mark.parametrize("wait", ["a diagnostic", "a recovery"])
def test_a_save_keeps_its_place_while_it_waits_for_the_workers(tmp_path, wait):
    hold, reached = probes_in(tmp_path) / "hold", probes_in(tmp_path) / "reached"

    def slow(block):
        while block.size and block.flat[0] == 1.5 and hold.exists():
            reached.touch()
        return block

    store = f"file://{tmp_path}/store"
    with (
        sk.Mesh(1, store=begun(store)) as later,
        sk.Mesh(2, store=store, on_failure="recover") as mesh,
    ):
        x = sk.apply_gufunc(slow, "(i)->(i)", sk.full((1000, 1000), 1.5), output_dtypes=float)
        if wait == "a recovery":
            mesh.wait()
            hold.touch()
            os.kill(mesh.workers[0].pid, signal.SIGKILL)
            time.sleep(2)  # so that the save finds the mesh failed
        else:
            hold.touch()
            diagnostic = x.max(axis=1)  # noqa: F841
        with ThreadPoolExecutor() as threads:
            try:
                earlier = threads.submit(sk.save, x, "result")
                eventually(reached.exists)
                time.sleep(3)
                sk.save(sk.full(3, 2.0, device=later), "result")
            finally:
                hold.unlink()
            refusal = earlier.exception()
        assert sk.load(kept_by(refusal), device=later).shape == (1000, 1000)
        assert sk.load("result", device=later).shape == (3,)


def test_taking_a_place_does_not_blank_a_damaged_record(tmp_path):
    with contextlib.closing(open_store(begun(tmp_path))) as store:
        save(store, 1)
        (record,) = (x for x in (tmp_path / ".skerry/records").iterdir() if x.name != "roster")
        record.write_bytes(damaged := record.read_bytes()[:-1])
        with pytest.raises(sk.StoreError, match="damaged"), store.catalog() as catalog:
            catalog.take_place("x")
        assert record.read_bytes() == damaged
        with pytest.raises(sk.StoreError, match="its record is damaged"):
            load(store)


def test_a_refused_save_does_not_hide_a_missing_record(tmp_path):
    with sk.Mesh(1, store=begun(tmp_path)):
        sk.save(sk.ones(3), "x")
        (record,) = (x for x in (tmp_path / ".skerry/records").iterdir() if x.name != "roster")
        record.unlink()
        with pytest.raises(TypeError, match="must be strings"):
            sk.save({None: sk.ones(3)}, "x")
        with pytest.raises(sk.StoreError, match="its record is missing"):
            sk.load("x")
        sk.save(sk.zeros(3), "x")
        assert sk.load("x").sum() == 0


def test_a_save_on_a_closed_mesh_makes_no_store(tmp_path):
    with sk.Mesh(1, store=f"file://{tmp_path}/store"):
        x = sk.zeros(3)
    with pytest.raises(sk.MeshError, match="closed"):
        sk.save(x, "x")
    assert not (tmp_path / "store").exists()


def test_a_removal_does_not_take_a_save_that_is_still_waiting_for_the_workers(tmp_path):
    hold, reached = probes_in(tmp_path) / "hold", probes_in(tmp_path) / "reached"

    def slow(block):
        while block.size and block.flat[0] == 1.5 and hold.exists():
            reached.touch()
        return block

    store = f"file://{tmp_path}/store"
    with sk.Mesh(2, store=begun(store)), ThreadPoolExecutor() as threads:
        sk.save(sk.zeros(3), "result")
        hold.touch()
        x = sk.apply_gufunc(slow, "(i)->(i)", sk.full((1000, 1000), 1.5), output_dtypes=float)
        diagnostic = x.max(axis=1)  # noqa: F841
        try:
            waiting = threads.submit(sk.save, x, "result")
            eventually(reached.exists)
            time.sleep(3)
            with contextlib.closing(open_store(store)) as other:
                other.remove("result")
        finally:
            hold.unlink()
        waiting.result()
        assert sk.load("result").shape == (1000, 1000)


@pytest.mark.parametrize("disks", ["A", "ABC"])
@pytest.mark.parametrize("arrivals", [(1, 2), (2, 1)])
@pytest.mark.parametrize("events", ["1 remove 2", "1 2 remove", "1 save remove 2"])
def test_a_removal_leaves_waiting_saves_in_their_order(tmp_path, disks, arrivals, events):
    save(store := store_at(tmp_path, disks), 0)
    places = {}
    store._note_saves()
    for event in events.split():
        if event == "remove":
            store.remove("x")
        elif event == "save":
            save(store, 3, call=store.call("x"))
        else:
            places[int(event)] = store.call("x")
    for number in arrivals:
        is_outranked = "save" in events and number == arrivals[0] == 1
        with pytest.raises(sk.StoreError) if is_outranked else contextlib.nullcontext():
            save(store, number, call=places[number])
    assert load(store) == 2


@pytest.mark.parametrize("disks", ["A", "ABC"])
def test_a_removal_still_takes_a_save_that_is_being_written(tmp_path, disks):
    save(store := store_at(tmp_path, disks), 0)
    with pytest.raises(sk.StoreError, match="was removed while"):
        save(store, 1, between=lambda: store_at(tmp_path, disks).remove("x"))
    assert load(store) is None
    save(store, 2)
    assert load(store) == 2
