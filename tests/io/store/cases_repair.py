"""What `verify` says, and what repair mends."""

import contextlib
import shutil
import signal
import time
import warnings
from pathlib import Path

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main
from tests.support.ports import free_ports
from tests.support.scenes.stores import (
    Servers,
    as_root,
    at_home,
    chunk_files,
    comes,
    drive_at,
    flip,
    gives,
    loaded,
    noise,
    reader_of_a_replaced_version,
    saves,
    state,
    store,
    until,
    voters,
)
from tests.support.stores import begun

warnings.simplefilter("ignore")


@case("lost", seconds=150)
def damaged_spare_copy_passes_verify_and_then_stands_in_for_a_lost_one():
    """`verify` and `repair` read a damaged copy, say "ok", and leave it to be counted as sound.

    P93, P50, P49. It takes ordinary faults, one at a time, with the store "ok" before each.

    A machine that is away for longer than `--repair-after` leaves its chunks with three copies for
    ever, so most stores have many such. One of the three is damaged. Expected: `verify` exits with
    1 ("if any is bad"), and `repair` writes it again or removes it. Got: both print "ok", and it
    stays. When a machine with a sound copy is then lost, the servers count two copies by their
    sizes and make none, and `ls` says "ok". So another machine may fail, and that loses the save.

    Cause: `_sound_copies` in io/store/repair.py only leaves a damaged copy out of the count.
    `copies.make` acts only on files that are short, and writes over the damaged one only if it
    happens to choose its disk. `Health` has no count of bad copies. The daily reading is the same.
    Look at every way in which a bad copy can outlast a repair.
    """
    x = noise(1000)
    with Servers("abcde") as servers:
        servers.begin()
        with sk.Mesh(1, store=servers.url):
            sk.save(sk.asarray(x), "thesis")

        def holders():
            return [disk for disk in sorted(servers.running) if chunk_files(disk)]

        def lose(disk):
            servers.stop(disk)
            until(lambda: disk not in voters(min(servers.running)) and servers.all_ok())

        first, second = holders()
        lose(first)  # for maintenance
        (third,) = set(holders()) - {second}
        servers.start(first)
        until(lambda: first in voters(second) and servers.all_ok())
        for file in chunk_files(first) if TRIGGER else ():
            flip(Path(first, file))
        verdicts = [store(command, servers.url)[0] for command in ("verify", "repair", "verify")]
        assert not verdicts[-1], "the case was not set up"
        lose(second)
        servers.stop(third)
        with sk.Mesh(1, store=servers.url):
            assert gives("thesis", x), f"verify, repair, verify gave {verdicts}; {loaded('thesis')}"


@case("promise", seconds=150)
def restarts_of_the_first_server_put_off_repair_for_ever():
    """A lost machine's copies are never made while the first server of the list keeps restarting.

    P136, P49: "Machines that only restart meanwhile do not hold that up". It takes two ordinary
    faults: a lost machine, and a first server that restarts more often than `--repair-after`, as
    under `Restart=always`. The others are up all the time.

    Expected: the copies are made about `--repair-after` after the loss. Got: none after five times
    as long, so that the loss of any other machine would lose the save.

    Cause: `Scrubber._last_seen` in io/store/repair.py is in memory, and starts again whenever a
    server starts or takes over. The head of `skerry node` uses the same class.
    """
    with Servers("abcde", repair_after=8) as servers:
        servers.begin()
        with sk.Mesh(4, store=servers.url):
            sk.save({f"v{k}": sk.asarray(noise(200_000)) for k in range(4)}, "thesis")
        servers.stop(lost := max("cde", key=lambda disk: len(chunk_files(disk))))

        def is_repaired():
            held = [chunk_files(disk) for disk in "abcde" if disk != lost]
            return all(sum(file in files for files in held) >= 2 for file in chunk_files(lost))

        end = time.monotonic() + 40
        while not comes(is_repaired, 6) and time.monotonic() < end:
            if TRIGGER:
                servers.stop("a")
                servers.start("a")
        assert is_repaired(), f"40 s after the loss, with --repair-after 8: {servers.states()}"


@case("promise", seconds=150)
def read_only_disk_keeps_its_vote_and_the_next_loss_stops_all_saves():
    """A disk that has turned read-only is never reported or replaced, so the store has none to
    spare.

    P49, P47, P210. It takes two ordinary faults, any time apart: a drive that the kernel remounts
    read-only, as `errors=remount-ro` does, and later the loss of another machine.

    Expected: the disk takes no more records, so it loses its vote as an absent one would, "and then
    another may fail"; or at least `verify` fails. Got: `repair` and `verify` print "ok" and exit
    with 0, for good. After the next loss every save is refused, though two sound machines are up,
    and no repair can change the voters any more. Had the disk died outright, as in the control,
    saves would go on.

    Cause: `Access.ready` in io/store/access.py finds a disk unfit only if it fails during a change
    of the membership, and `View.can_vote` looks only at the voter state. `tidy` fails to bring it
    the records at every pass, and ignores that. A voter that another program has filled should be
    the same.
    """
    with Servers("abcd") as servers, contextlib.ExitStack() as stack:
        servers.begin()
        with sk.Mesh(2, store=servers.url):
            assert saves(noise(100_000), "x")
            if TRIGGER:
                stack.enter_context(drive_at("d", "d"))
                as_root("mount", "-o", "remount,bind,ro", "d")
            else:
                servers.stop("d")
            for seed in range(4):
                assert saves(noise(100_000, seed=seed), "x")
                time.sleep(3)
            store("repair", servers.url)
            if store("verify", servers.url)[0]:
                return  # The operator has been told.
            servers.stop("b")
            time.sleep(8)
            sk.save(sk.ones(3), "x")


@known_bug
@case("promise", seconds=150)
def restarting_racks_in_turn_stops_loads():
    """K49. One rack comes back, and the next is switched off before the first has its votes again.

    P142, P47. It takes ordinary maintenance. Expected: loads go on, as four sound disks of six are
    up. Got: `StoreError`, until the second rack is back. The control waits for the votes.
    Cause: `View.wanted` in io/store/protocol/reconfiguration.py shrinks the voters to two racks.
    """
    x, racks = noise(200_000), dict(zip("abcdef", ["r1", "r1", "r2", "r2", "r3", "r3"]))
    with Servers("abcdef", racks=racks) as servers:
        servers.begin()
        with sk.Mesh(2, store=servers.url):
            assert saves(x, "x")
        servers.stop(*"ef")
        comes(lambda: len(voters("a")) == 4, 10)
        until(servers.all_ok)
        servers.running["a"].send_signal(signal.SIGSTOP)  # between two of its looks
        servers.start(*"ef")
        if TRIGGER:
            servers.stop(*"cd")
        servers.running["a"].send_signal(signal.SIGCONT)
        if not TRIGGER:
            until(lambda: all(len(voters(disk)) == 6 for disk in "abcd") and servers.all_ok())
            servers.stop(*"cd")
        with sk.Mesh(2, store=servers.url):
            assert gives("x", x), "a load is refused with two racks of three up"


@case("promise", seconds=90)
def lists_in_different_orders_leave_nobody_to_repair():
    """S2. Each server lists the others first, and itself last. No lost copy is ever made again.

    P49. Rare: the help asks for the same list on each, but nothing checks or warns, and all else
    works. Expected: a repair, or a refusal to start or to begin the store. Got: AT RISK for good.
    Cause: `is_first` in io/store/standalone.py goes by the order of the server's own list.
    """
    with Servers("abcd") as servers:
        for name in "abcd":
            servers.start(name, listed=sorted("abcd", key=lambda x: TRIGGER and x == name))
        if store("init", servers.url)[0]:
            return
        with sk.Mesh(4, store=servers.url):
            assert saves(noise(400_000), "x") and chunk_files("d")
        servers.stop("d")
        assert comes(servers.all_ok, 25), f"with --repair-after 3, after 25 s: {servers.states()}"


@case("lost", seconds=120)
def salvage_chooses_other_voters_and_misses_their_pins():
    """S3. The memberships are purged, and `repair` removes a version that a suspended script has
    loaded.

    P46, P209. Rare: the voters must not be the first disks by name, as after a store has grown.
    Here each of two machines has been given a second disk. Expected: the script can still read.
    Cause: `Access._restore_membership` in io/store/access.py chooses the voters anew, and
    `Retention.pinned` asks only those.
    """
    with Servers("xy") as servers:
        servers.begin()
        port = free_ports(1)
        servers.place |= {"a": (servers.place["x"][0], port), "b": (servers.place["y"][0], port)}
        servers.listed += "ab"
        servers.stop(*"xy")
        servers.start(*"xyab")
        with reader_of_a_replaced_version(servers) as reader:
            reader.send_signal(signal.SIGSTOP)
            servers.stop(*"xyab")
            for membership in Path().glob("?/records/roster") if TRIGGER else ():
                membership.unlink()
            servers.start(*"xyab")
            store("repair", servers.url)
            reader.send_signal(signal.SIGCONT)


@case("wrong", seconds=90)
def verify_passes_a_removal_that_only_one_disk_has():
    """S6. One of two disks is put back from before a removal. `verify` passes, and the other is
    lost.

    P50, P210. Rare: it needs a store that no mesh or server repairs in between. Expected: `verify`
    fails, as it does if a save was missed. Got: exit status 0, and then the removed save loads.
    Cause: `_show` in tools/cli/store.py looks only at the records of names that have arrays.
    """
    at_home()
    with sk.Mesh(2, machines=2, store=begun("saves")):
        assert saves(noise(10), "kept") and saves(noise(10), "withdrawn")
    shutil.copytree("saves/machine-1", "backup")
    assert not store("rm", "./saves", "withdrawn")[0]
    if TRIGGER:
        shutil.rmtree("saves/machine-1")
        shutil.copytree("backup", "saves/machine-1")
    if store("verify", "./saves")[0]:
        return
    shutil.rmtree("saves/machine-0")
    with sk.Mesh(2, machines=2, store="saves"):
        assert not gives("withdrawn", noise(10)), "`verify` passed, and a removed save is back"


@case("promise", seconds=150, measured=True)
def repair_copies_what_a_restarting_machine_has():
    """S7. A machine restarts, well within `--repair-after`, and some of its files are copied anew.

    P49, P136. It takes an earlier repair, and two restarts that overlap. No data is lost, but the
    room never comes back. The control has no earlier repair. Cause: `_holders` in
    io/store/repair.py credits an excused disk only with the files whose `homes` name it, and not
    with those that a repair gave it.
    """
    with Servers("abcde") as servers:
        servers.begin()
        with sk.Mesh(4, store=servers.url):
            sk.save(state(1.0), "state")
        if TRIGGER:
            servers.stop(lost := max("bcde", key=lambda disk: len(chunk_files(disk))))
            before = {disk: chunk_files(disk) for disk in "bcde"}
            until(lambda: lost not in voters("a") and servers.all_ok())
            servers.listed.remove(lost)
        given = max("bcde", key=lambda x: len(chunk_files(x) - before[x])) if TRIGGER else "b"
        servers.stop(*servers.listed)
        # A file of the save's may have gone round a slow disk, which is the next case.
        watched = chunk_files(given) - (before[given] if TRIGGER else set())
        assert watched
        servers.repair_after = 600
        servers.start(*servers.listed)

        def count():
            return sum(len(chunk_files(disk) & watched) for disk in servers.listed)

        files = 2 * len(watched)
        servers.stop(given, "a")
        servers.start("a")
        time.sleep(8)
        servers.start(given)
        assert count() == files, f"{count() - files} copies too many, of {files}"


@known_bug
@case("promise", seconds=150)
def repair_waits_for_a_restarting_machine_that_has_a_slow_disks_files():
    """S7. A save sends files round a slow disk, and nothing records where. Here they are moved."""
    with Servers("abcde", repair_after=600) as servers:
        servers.begin()
        with sk.Mesh(4, store=servers.url):
            sk.save(state(1.0), "state")
        servers.stop(*"abcde")
        for disk in "cde" * TRIGGER:
            for file in sorted(chunk_files(disk) - chunk_files("b"))[::3]:
                Path(disk, file).rename(Path("b", file))
        before = list(map(chunk_files, "acde"))
        servers.start(*"cde")
        servers.start("a")
        assert not comes(lambda: list(map(chunk_files, "acde")) != before, 60), "files were copied"


if __name__ == "__main__":
    main()
