"""A save replaces only what its mesh has seen, whatever the clocks say."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import skerry as sk
from skerry.io.store import repair
from skerry.io.store.catalog import Catalog
from skerry.io.store.disks.bucket import Bucket
from skerry.io.store.disks.disk import Disk
from skerry.io.store.locations import Store, open_store
from skerry.io.store.protocol.order import Seen
from skerry.io.store.protocol.terms import commit_id
from skerry.io.store.protocol.voter import BLANK_ENTRY
from skerry.tools.cli import main
from tests.io.store.test_crashes import load, save, store_at
from tests.io.store.test_standalone import servers  # noqa: F401
from tests.support.stores import begun, kept_by

pytestmark = pytest.mark.filterwarnings("ignore:this store is one folder")
any_disks = pytest.mark.parametrize("disks", ["A", "AB", "ABC"])


def opened(root, disks):
    """The store of a mesh that opens now."""
    store = store_at(root, disks)
    assert store._note_saves()
    return store


def call(store, hours_ahead=0):
    with pytest.MonkeyPatch.context() as patches:
        patches.setattr(time, "time_ns", lambda now=time.time_ns: now() + hours_ahead * 36 * 10**11)
        return store.call("x")


def is_refused(store, number, held=None, **options):
    try:
        save(store, number, call=held or store.call("x"), **options)
    except sk.StoreError as refusal:
        assert load(store, kept_by(refusal)) == number
        return True
    return False


def die():
    raise KeyboardInterrupt


@any_disks
@pytest.mark.parametrize("hours", [-1, 0, 1])
def test_a_held_save_spares_a_later_one(tmp_path, disks, hours):
    save(store_at(tmp_path, disks), 0)
    first, second = opened(tmp_path, disks), opened(tmp_path, disks)
    held = call(first, hours)
    assert not is_refused(second, 2)
    assert is_refused(first, 1, held) and is_refused(first, 1, held) and load(first) == 2
    assert not is_refused(second, 3)  # The refusal has left nothing in its way.
    assert is_refused(first, 4) and not is_refused(first, 4) and load(second) == 4


@any_disks
@pytest.mark.parametrize("hours", [-1, 1])
def test_a_held_save_spares_one_that_is_being_written(tmp_path, disks, hours):
    def meanwhile():
        assert is_refused(first, 1, held)

    save(store_at(tmp_path, disks), 0)
    held = call(first := opened(tmp_path, disks), hours)
    assert not is_refused(opened(tmp_path, disks), 2, between=meanwhile)
    assert load(first) == 2


@any_disks
@pytest.mark.parametrize("hours", [-1, 1])
@pytest.mark.parametrize("has_died", [False, True])
def test_a_rerun_needs_nothing_new(tmp_path, disks, hours, has_died):
    save(store_at(tmp_path, disks), 0)
    with contextlib.suppress(KeyboardInterrupt):
        first = opened(tmp_path, disks)
        save(first, 1, die if has_died else bool, call=call(first, hours))
    assert not is_refused(second := opened(tmp_path, disks), 2) and load(second) == 2


@any_disks
def test_a_meshs_own_saves_never_refuse_each_other_and_the_later_call_wins(tmp_path, disks):
    save(store_at(tmp_path, disks), 0)
    with pytest.raises(KeyboardInterrupt):
        is_refused(store := opened(tmp_path, disks), 9, between=die)
    for arrivals in (1, 2), (2, 1):
        calls = {1: call(store, 1), 2: call(store, -1)}
        assert not any(is_refused(store, k, calls[k]) for k in arrivals) and load(store) == 2


@any_disks
def test_a_name_that_has_been_removed_may_be_saved(tmp_path, disks):
    save(other := store_at(tmp_path, disks), 0)
    store = opened(tmp_path, disks)
    held = store.call("x")
    other.remove("x")
    assert not is_refused(store, 1, held)
    save(other, 2)
    other.remove("x")
    assert not is_refused(store, 3) and load(store) == 3


@any_disks
def test_a_save_that_waited_while_another_was_made_and_removed_is_refused(tmp_path, disks):
    save(other := store_at(tmp_path, disks), 0)
    held = (store := opened(tmp_path, disks)).call("x")
    save(other, 2)
    other.remove("x")
    assert is_refused(store, 1, held) and load(store) is None
    assert not is_refused(store, 1)


@pytest.mark.parametrize("wakings", [(1, 2), (2, 1)])
def test_two_saves_that_were_given_up_keep_their_order(tmp_path, wakings):
    def give_up():
        with store.catalog() as catalog:
            repair.tidy(catalog, abandoned_after=-1.0)
        die()

    save(store_at(tmp_path, "AB"), 0)
    saves = {}
    for number in 1, 2:
        store = opened(tmp_path, "AB")
        saves[number] = store, (options := {"call": store.call("x"), "commit_ids": []})
        with pytest.raises(KeyboardInterrupt):
            save(store, number, give_up, **options)
    for number in wakings:
        store, options = saves[number]
        with contextlib.suppress(sk.StoreError) if number == 1 else contextlib.nullcontext():
            save(store, number, **options)
    assert load(store) == 2


def test_a_reservation_on_one_disk_vouches_for_no_lower_stamp():
    seen = Seen().including([BLANK_ENTRY | {"reserved": commit_id(9, "1")}])
    assert not seen.lacks(BLANK_ENTRY | {"reserved": commit_id(9, "1")})
    assert seen.lacks(BLANK_ENTRY | {"reserved": commit_id(5, "2")})


@pytest.mark.parametrize("kind", ["folder", "stand-ins", "bucket", "servers"])
def test_two_meshes_that_share_a_name(request, tmp_path, monkeypatch, kind):
    def value(name="x"):
        return int(sk.load(name, device=first)[0])

    where, machines = tmp_path / "lab", 1 + (kind == "stand-ins")
    if kind == "bucket":
        for name, setting in request.getfixturevalue("s3").items():
            monkeypatch.setenv(name, setting)
        where = "s3://ocean/shared-name"
    elif kind == "servers":
        (served := request.getfixturevalue("servers")).start(0, 1, 2)
        served.become("ann")
        where = served.url
    options = {"machines": machines, "store": begun(where)}
    with sk.Mesh(2, **options) as first:
        with sk.Mesh(2, **options):
            sk.save(sk.full(3, 2), "x")
        with pytest.raises(sk.StoreError, match="has not seen that version") as refusal:
            sk.save(sk.full(3, 1), "x")
        assert value(kept_by(refusal.value)) == 1
        with sk.Mesh(2, **options):
            assert int(sk.load("x")[0]) == 2
            sk.save(sk.full(3, 3), "x")
        assert value() == 3
        sk.save(sk.full(3, 4), "x")
        assert value() == 4


def test_of_many_saves_at_once_one_returns_and_none_is_lost(tmp_path):
    def attempt(number):
        together.wait()
        return is_refused(stores[number], number)

    save(store_at(tmp_path, "A"), 9)
    stores, together = [opened(tmp_path, "A") for _ in range(6)], threading.Barrier(6)
    with ThreadPoolExecutor(6) as pool:
        refusals = list(pool.map(attempt, range(6)))
    assert refusals.count(False) == 1 and load(stores[0]) == refusals.index(False)


def test_a_mesh_that_opens_in_an_outage_replaces_nothing_until_it_is_told(tmp_path, monkeypatch):
    def fail(*_, **__):
        raise OSError("it is down")

    save(open_store(begun(tmp_path)), 0)
    with contextlib.closing(open_store(tmp_path)) as store:
        with monkeypatch.context() as patches:
            patches.setattr(Disk, "call", fail)
            store.watch()
            held = store.call("x")
        with pytest.raises(sk.StoreError, match="could not read the store as it opened") as refusal:
            save(store, 1, call=held)
        assert "another script" not in str(refusal.value) and load(store) == 0
        assert load(store, kept_by(refusal.value)) == 1
        assert not is_refused(store, 2) and load(store) == 2


def test_a_refused_save_is_listed_and_can_be_removed(tmp_path, capsys):
    with sk.Mesh(1, store=begun(tmp_path)):
        save(open_store(tmp_path), 1)
        with pytest.raises(sk.StoreError) as refusal:
            sk.save({}, "x")
    assert not main(["store", "ls", str(tmp_path)])
    assert (kept := kept_by(refusal.value)) in capsys.readouterr().out
    assert not main(["store", "rm", str(tmp_path), kept]) and load(open_store(tmp_path)) == 1


@pytest.mark.parametrize("fails", [False, True])
def test_a_buckets_records_are_read_together(s3, monkeypatch, fails):
    def read(bucket, key, *rest, real=Bucket.read):
        if key != "records/roster":
            together.wait()
            if fails:
                raise OSError("it is down")
        return real(bucket, key, *rest)

    for name, setting in s3.items():
        monkeypatch.setenv(name, setting)
    together, names = threading.Barrier(4, timeout=10), "abcd"
    with contextlib.closing(open_store(f"s3://ocean/together-{fails}")) as store:
        with store.catalog() as catalog:
            commit_ids = [catalog.take_place(name) for name in names]
        monkeypatch.setattr(Bucket, "read", read)
        assert Store._note_saves(store) != fails and not together.broken
        assert [store.call(name).seen.highest for name in names] == (
            [""] * 4 if fails else commit_ids
        )


@pytest.mark.parametrize("is_saved", [False, True])
def test_a_mesh_that_opens_before_its_drive_is_mounted_may_save_only_new_names(tmp_path, is_saved):
    other = open_store(begun(tmp_path / "drive"))
    if is_saved:
        save(other, 0)
    with contextlib.closing(open_store(tmp_path / "lab")) as store:
        store.watch()
        (tmp_path / "drive").rename(tmp_path / "lab")
        assert is_refused(store, 1) == is_saved and load(store) == (0 if is_saved else 1)
        assert not is_refused(store, 2) and load(store) == 2


@any_disks
@pytest.mark.parametrize("is_removed", [False, True])
def test_a_refusal_that_never_reached_the_script_gives_no_leave(tmp_path, disks, is_removed):
    save(other := store_at(tmp_path, disks), 0)
    held = (store := opened(tmp_path, disks)).call("x")
    save(other, 2)
    if is_removed:
        other.remove("x")
    with pytest.raises(KeyboardInterrupt):
        save(store, 1, die, call=held)
    assert store.call("x").seen == held.seen
    assert is_refused(store, 1) != is_removed and load(store) == (1 if is_removed else 2)


def test_a_load_that_raises_gives_no_leave(tmp_path):
    with sk.Mesh(1, store=begun(tmp_path)):
        save(other := open_store(tmp_path), 1)
        with pytest.raises(KeyError):
            sk.load("x", placements={"no such array": None})
        with pytest.raises(sk.StoreError, match="another script") as refusal:
            sk.save(sk.ones(2), "x")
        assert type(refusal.value) is sk.StoreError and load(other) == 1


@pytest.fixture
def bucket(s3, monkeypatch, request):
    """Opens the store of a new mesh, in a bucket where "x" has been saved."""

    def opening():
        store = open_store(url)
        assert store._note_saves()
        return stack.enter_context(contextlib.closing(store))

    for name, setting in s3.items():
        monkeypatch.setenv(name, setting)
    url = f"s3://ocean/listed-{abs(hash(request.node.name))}"
    with contextlib.ExitStack() as stack:
        save(opening(), 0)
        yield opening


def test_a_mesh_reads_none_of_a_buckets_records_as_it_opens(bucket, monkeypatch):
    with monkeypatch.context() as patches:
        patches.setattr(Bucket, "read", lambda *_: pytest.fail("a record was read"))
        store = bucket()
    assert not is_refused(store, 1) and not is_refused(store, 2) and load(store) == 2


@pytest.mark.parametrize("hours", [-1, 1])
@pytest.mark.parametrize("fate", ["cancelled", "killed", "given up", "returned"])
def test_a_rerun_in_a_bucket_needs_nothing_new(bucket, monkeypatch, hours, fate):
    with contextlib.suppress(KeyboardInterrupt), monkeypatch.context() as patches:
        if fate in ("killed", "given up"):
            patches.setattr(Catalog, "_clear_up", lambda *_, **__: None)
        save(first := bucket(), 1, bool if fate == "returned" else die, call=call(first, hours))
    second = bucket()
    if fate == "given up":
        with second.catalog() as catalog:
            repair.tidy(catalog, abandoned_after=-1.0)
    assert not is_refused(second, 2) and load(second) == 2


@pytest.mark.parametrize("hours", [-1, 1])
def test_a_save_spares_one_that_began_after_the_bucket_was_listed(bucket, hours):
    first, second = bucket(), bucket()
    assert not is_refused(second, 2)
    assert is_refused(first, 1, call(first, hours)) and load(first) == 2


def test_a_mesh_does_not_wait_to_open_for_a_silent_bucket(bucket, monkeypatch):
    store, back = bucket(), threading.Event()
    monkeypatch.setattr("skerry.io.store.disks.stalls.HUNG_AFTER", 600)  # That wait is too long.
    monkeypatch.setattr(Bucket, "names", lambda *_: back.wait(60) and [])
    assert not store._note_saves(patience=1.0)
    back.set()
