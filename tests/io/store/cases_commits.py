"""The order of saves and removals, their links, and pins."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
import warnings
from pathlib import Path

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, Skipped, case, known_bug, main
from tests.support.scenes.stores import (
    Servers,
    as_root,
    at_home,
    comes,
    flip,
    gives,
    noise,
    reader_of_a_replaced_version,
    saves,
    script,
    state,
    store,
    until,
)
from tests.support.stores import begun

warnings.simplefilter("ignore")

SAVE_STATE = """
import sys, skerry as sk
with sk.Mesh(2, store="saves"):
    sk.save({f"v{k}": sk.full((600, 100), float(sys.argv[1])) for k in range(60)}, "state")
"""


def await_removal(version, process):
    """Return as soon as that version's folder has begun to go."""
    with contextlib.suppress(FileNotFoundError):
        members = len(os.listdir(version))
        while len(os.listdir(version)) == members and process.poll() is None:
            pass


def through_the_link(path):
    """How many arrays Zarr finds there, and all their values. None if it does not open."""
    import zarr

    try:
        arrays = [x[...] for _, x in zarr.open_group(path, mode="r").arrays()]
    except (OSError, ValueError):
        return None
    return len(arrays), sorted({value for x in arrays for value in np.unique(x).tolist()})


@contextlib.contextmanager
def slow_syncs(seconds, *processes):
    """Every sync by these processes takes so much longer, as on a drive that is failing."""
    if not shutil.which("strace"):
        raise Skipped("it needs strace")
    command = ["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=fsync,fdatasync"]
    command += ["-e", f"inject=fsync,fdatasync:delay_enter={int(seconds * 1e6)}"]
    tracer = subprocess.Popen([*command, *(f"-p{process.pid}" for process in processes)])
    try:
        time.sleep(2)
        if tracer.poll() is not None:
            raise Skipped("strace may not attach here")
        yield
    finally:
        tracer.kill()
        tracer.wait()


@case("wrong", seconds=150, measured=True)
def link_leads_to_a_half_deleted_version_that_reads_as_zeros():
    """A script is killed as it saves over a name. `<store>/<name>` then opens, and gives zeros.

    P52, P43, P8. It takes an ordinary fault: one killed script. With no fault, a reader that opens
    the link during any save of up to 64 MiB can meet the same.

    Expected: Zarr, xarray or `sk.open_zarr` finds the old version or the new one there, whole. Got:
    the old group with some arrays missing, and with chunks of another read as 0.0, which was never
    saved, and no error. It stays so until a mesh opens the store or `repair` is run. `sk.load` is
    right. It differs from K27 in that there is one saver, and the version is not whole.

    Cause: `Catalog._commit` in io/store/catalog.py removes the replaced version (`clear_replaced`)
    before `Store.save` in places.py moves the link (`_keep_up`). `Disk.drop` removes files in the
    folder's order, so a `zarr.json` outlives its chunks. Look also at whatever else removes a
    version to which a link may still lead.
    """
    at_home()
    for _ in range(8 if TRIGGER else 2):
        with sk.Mesh(2, store=begun("saves")):
            sk.save(state(1.0), "state")
        old = Path("saves/state").resolve()
        with script(SAVE_STATE, 2.0) as saver:
            await_removal(old, saver) if TRIGGER else saver.wait()
        time.sleep(2)
        found = through_the_link("saves/state")
        assert not (found and 0.0 in found[1]), f"only 1 and 2 were saved; Zarr reads {found}"
    assert found in [(60, [1.0]), (60, [2.0])], f"Zarr finds no whole version, but {found}"


TINY_SAVE = """
import os, sys, time, skerry as sk
with sk.Mesh(1, store=sys.argv[1]):
    sk.save(sk.ones(10), sys.argv[2])
    open(f"{sys.argv[2]}.ready", "w").close()
    while not os.path.exists("go"):
        time.sleep(0.05)
    try:
        sk.save(sk.ones(10), sys.argv[2])
    finally:
        open(f"{sys.argv[2]}.ended", "w").close()
"""


@case("hang", seconds=200)
def one_slow_voter_holds_every_save_for_many_minutes():
    """One disk of three takes 2 s for a sync. Four jobs' saves of 80 bytes each take 6 to 8
    minutes.

    P7, P124, P47. It takes an ordinary fault: one failing or overloaded drive.

    Expected: the saves go on without that disk, as they do at once if it is dead, or they raise.
    Got: no word for 347 to 489 s, and then they return. Eight jobs with syncs of 1 s take 421 to
    477 s. One job alone takes 66 s, or 193 s with syncs of 5 s. The case gives them 100 s.

    Cause: `DiskPool.ask` in io/store/disks/disk_pool.py waits for every voter in each round, though
    a majority has answered. And two syncs outlast `_TURN` (3 s) in disks/volume.py, so the server's
    own threads take the records' lock from one another, and no record was written in a minute.
    `_take_turn` counts every new holder as progress, so no watchdog ends it. Look also at whatever
    else writes records.
    """
    jobs = [f"job-{k}" for k in range(4)]
    with Servers("abc") as servers, contextlib.ExitStack() as stack:
        servers.begin()
        for job in jobs:
            stack.enter_context(script(TINY_SAVE, servers.url, job))
        until(lambda: all(os.path.exists(f"{job}.ready") for job in jobs))

        def waiting():
            return [job for job in jobs if not os.path.exists(f"{job}.ended")]

        with slow_syncs(2 if TRIGGER else 0.001, servers.running["c"]):
            Path("go").touch()
            assert comes(lambda: not waiting(), 100), f"still saving after 100 s: {waiting()}"


@case("lost", seconds=60)
def save_commits_a_manifest_that_no_load_accepts():
    """A save of `timedelta64[1000000000ns]` returns. It can never be loaded, and the old one has
    gone.

    P4, P205. Rare: a unit of time with a multiplier of ten digits, as `f"m8[{step_in_ns}ns]"` gives
    for a step of 1 to 2.1 s. It takes no fault.

    Expected: the save loads, or is refused. Got: "its record makes no sense", for the whole dict.

    Cause: `_TIMES` in io/store/format/schema.py allows nine digits, and `check_array` runs only as
    a manifest is read. `write_manifest` in versions.py never checks that its text can be decoded.
    """
    at_home()
    lags = np.arange(5).astype(f"m8[{10**9 if TRIGGER else 10**8}ns]")
    with sk.Mesh(2, store=begun("saves")):
        sk.save({"x": sk.ones(5)}, "state")
        with contextlib.suppress(TypeError, ValueError, sk.StoreError):
            sk.save({"x": sk.ones(5), "lags": sk.asarray(lags)}, "state")
        found = sk.load("state")
        assert "lags" not in found or np.array_equal(found["lags"].to_numpy(), lags)


# Known, or suspected

SAVE_WHEN_TOLD = """
import os, sys, time, skerry as sk

with sk.Mesh(2, store=sys.argv[1]):
    x = sk.full(1000, 2.0)
    open("opened", "w").close()
    while not os.path.exists("begin"):
        time.sleep(0.05)
    open("saving", "w").close()
    sk.save(x, "x")
"""


def suspended_in_its_save(saver, disk):
    """Stop a script once its save has begun to write, and before it commits."""
    known = set(Path(disk).glob("versions/*"))
    until(lambda: set(Path(disk).glob("versions/*")) - known, pause=0)
    saver.send_signal(signal.SIGSTOP)


@case("lost", seconds=90)
def save_returns_though_rm_has_removed_it():
    """K5. Someone removes a name's old version to make room, while a job is saving the new one.

    P4. It takes plain use. Expected: the save raises, or it loads. Got: it returns, and nothing is
    saved. Cause: `records.reserve_removal` outranks every version that has been begun, and
    `Catalog._is_replaced` and `records.commit` count a removal as a later save.
    """
    at_home()
    with sk.Mesh(2, store=begun("saves")):
        sk.save(state(1.0), "state")
    with script(SAVE_STATE, 2.0) as saver:
        suspended_in_its_save(saver, "saves/.skerry")
        if TRIGGER:
            store("rm", "./saves", "state")
        saver.send_signal(signal.SIGCONT)
        if saver.wait():
            return
    with sk.Mesh(2, store="saves"):
        assert float(sk.load("state")["v0"][0, 0]) == 2.0


@case("wrong", seconds=150)
def slow_saver_sets_the_link_back_for_a_moment():
    """K27. After a later save has returned, an earlier one points the link at its own version.

    P52. Rare: two savers of one name, and a reader at that moment, which lasts as long as the first
    saver is held up there. Expected: the later version. Got: the earlier, if a reader has pinned
    it. Cause: `Shared._keep_up` in io/store/locations.py sets the link first, and reads the record
    after.
    """
    at_home()
    with sk.Mesh(2, store=begun("saves")):
        for _ in range(5 if TRIGGER else 1):
            sk.save(state(1.0), "state")
            old = Path("saves/state").resolve()
            with script(SAVE_STATE, 2.0) as slow:
                await_removal(old, slow) if TRIGGER else slow.wait()
                slow.send_signal(signal.SIGSTOP)
                held = sk.load("state")
                sk.save(state(3.0), "state")
                latest = os.readlink("saves/state")
                slow.send_signal(signal.SIGCONT)
                while os.readlink("saves/state") == latest and slow.poll() is None:
                    pass
                slow.send_signal(signal.SIGSTOP)
                found = through_the_link("saves/state")
            assert found == (60, [3.0]), f"3 had been saved, and Zarr reads {found}"
            del held


@case("wrong", seconds=90)
def save_that_began_in_an_outage_replaces_a_later_one():
    """K28. A save begins while the servers restart. It replaces one that began later, and returned.

    P45. It takes an ordinary fault, and two savers of one name. The first is suspended for a
    moment. Expected: the later save stays, or the first raises. Got: the first one's values.
    Cause: `Store.take_place` in io/store/locations.py gives up in half a second, and the save then
    takes a fresh commit ID whenever it reaches the store.
    """
    with Servers("abc") as servers:
        servers.begin()
        with script(SAVE_WHEN_TOLD, servers.url) as earlier, sk.Mesh(1, store=servers.url):
            until(Path("opened").exists)
            if TRIGGER:
                servers.stop(*"abc")
            Path("begin").touch()
            until(Path("saving").exists)
            time.sleep(3)
            earlier.send_signal(signal.SIGSTOP)
            if TRIGGER:
                servers.start(*"abc")
            assert saves(later := np.full(1000, 3.0), "x")
            earlier.send_signal(signal.SIGCONT)
            earlier.wait()
            assert gives("x", later), "the save that began first has won"


@known_bug
@case("promise", seconds=120)
def one_names_doubt_stops_the_saves_of_all():
    """K55. A killed save, a damaged record of that name and an emptied disk stop every other save.

    P47, P49. Rare: three faults at once. Expected: only that name is refused, as two sound disks of
    three are up. Got: a save of any name raises, until the damaged file is deleted.
    Cause: `Access.ready` in io/store/access.py must refill the disk first, and `_need_no_doubts`
    forbids that.
    """
    with Servers("abc") as servers:
        servers.begin()
        with sk.Mesh(2, store=servers.url):
            sk.save(state(1.0), "state")
        with script(SAVE_STATE.replace('"saves"', repr(servers.url)), 2.0) as saver:
            suspended_in_its_save(saver, "a")
        servers.stop(*"abc")
        shutil.rmtree("c")
        for record in Path("b/records").glob("[0-9a-f]*") if TRIGGER else ():
            flip(record, 20)
        servers.start(*"abc")
        with sk.Mesh(2, store=servers.url):
            sk.save(sk.ones(10), "another")


@case("wrong", seconds=120)
def three_faults_undo_a_removal():
    """S1. One disk missed a removal, a second is emptied, and the third's record is damaged.

    P92. Rare: three faults at once. Expected: the name stays removed, or is refused, as it is if a
    save was missed. Got: the removed save loads again. The control has no damage.
    Cause: `Access.in_doubt` in io/store/access.py sees a later record only by its chunks, and a
    removal has none. Nor has a change of readers.
    """
    names = [f"x{k}" for k in range(8)]
    with Servers("abc", repair_after=600) as servers:
        servers.begin()
        with sk.Mesh(1, store=servers.url):
            assert all(saves(noise(10), name) for name in names)
        servers.stop("c")
        assert not store("rm", servers.url, *names)[0]
        servers.stop(*"ab")
        shutil.rmtree("b")
        for record in Path("a/records").glob("[0-9a-f]*") if TRIGGER else ():
            flip(record, 20)
        servers.start(*"abc")
        store("repair", servers.url)
        with sk.Mesh(1, store=servers.url):
            back = [name for name in names if gives(name, noise(10))]
        assert not back, f"these had been removed, and load: {back}"


@case("lost", seconds=120)
def pins_of_a_live_reader_lapse_while_the_servers_are_down():
    """S2. The servers are off for eight days. As they start, they remove what a notebook has
    loaded.

    P46, P211. Rare. The days are stood in for by dating the pins back, as a step of the servers'
    clocks would too (P24). The reader is on another machine, and awake. Expected: it can read.
    Cause: `Retention.pinned` in io/store/retention.py counts time in which no pin could be renewed,
    and the first pass of repair comes before the reader's next renewal.
    """
    as_root("unshare", "--uts", "true")
    with Servers("abc") as servers:
        servers.begin()
        with reader_of_a_replaced_version(servers, "laptop", before=["unshare", "--uts"]):
            for _ in range(2):  # The renewal comes first one time in ten.
                servers.stop(*"abc")
                for pin in Path().glob("[abc]/pins/*") if TRIGGER else ():
                    os.utime(pin, (time.time() - 8 * 86400,) * 2)
                servers.start(*"abc")
                time.sleep(5)


@case("promise", seconds=90)
def more_memory_refuses_a_program_that_loads_a_save():
    """K48. A program runs under a `memory_limit` of 15 to 24 MB, and of 30, but not of 26 or 27.

    P61. It takes plain use, with `spill=False`. This is seed 8200456, with the default policy.
    Expected: it runs. Got: `PlanError`, as 27.3 MiB are needed "of which 23.5 MiB is held already".
    Cause: not traced. That is two whole arrays, which the smaller limit has no room to keep; see
    `fit` in driver/passes/fitting.py.
    """

    def job():
        x = sk.load("x")
        sums = np.lib.stride_tricks.sliding_window_view(x, 3, axis=2).sum(axis=-1).copy()
        slopes = (np.gradient(sums, axis=2) * 2).astype("f8").copy()
        x[:, 205:206] -= 2 * x[:, 205:206]
        last = np.broadcast_to(sums[:, :, 65][-1:], (24, 360))
        section = (last - (2 * sums[:, :, 65])[None][0]).copy()
        slopes[-1][::-1].to_numpy()
        section[19, -1].to_numpy()
        np.concatenate([slopes[0][-2:], (slopes[0] - 1)[:2]])[:, 69:].to_numpy()
        sk.to_zarr(x[:, 220, 128:129], "out.zarr", overwrite=True)

    at_home()
    with sk.Mesh(1, store=begun("saves")):
        assert saves(noise(24, 360, 180), "x")
    for limit in 21_000_000, 27_000_000 if TRIGGER else 40_000_000:
        with sk.Mesh(1, store="saves", memory_limit=limit, spill=False):
            job()


if __name__ == "__main__":
    main()
