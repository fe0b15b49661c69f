"""One world, its drivers, and one fault after another, with repair between."""

import contextlib
import functools
import io
import itertools
import json
import math
import random
import sys
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import psutil

from skerry.driver.recovery.cleanup import CHECKPOINTS
from skerry.tools import cli
from tests.chaos import files, harms
from tests.chaos.checker import PATIENCE, PROMISE, History
from tests.chaos.record import Event, Writer
from tests.chaos.worlds import (
    Bucket,
    Cluster,
    Elastic,
    Resuming,
    Slurm,
    Spilling,
    WithSpares,
    World,
    until,
)
from tests.support import run_queue
from tests.support.processes import is_alive

KINDS = {
    "local": (World, "tcp"),
    "mpi": (World, "mpi"),
    "s3": (Bucket, "tcp"),
    "cluster": (Cluster, "tcp"),
    "cluster-mpi": (Cluster, "mpi"),
    "cluster-spares": (WithSpares, "tcp"),
    "cluster-elastic": (Elastic, "tcp"),
    "slurm": (Slurm, "tcp"),
    "files": (World, "tcp"),  # most jobs write files, and each fault waits for one
    "pure": (World, "tcp"),  # functions are vouched for, and workers are killed as for memory
    "resume": (Resuming, "tcp"),  # a new driver meets the old one's programs
    "spill": (Spilling, "tcp"),  # arrays pass the memory limit, and the spill disk is harmed
}
_QUEUEING = 60.0  # seconds, by when the other meshes have recovered and so stay where they are
_WRITING = 30.0  # seconds for which a fault waits for a long write
_PASSING = "pins", "leases", "retired"  # folders of a disk that are empty when nobody uses it
_DRIVERS = {
    "raise": {"on_failure": "raise"},
    "recover": {"on_failure": "recover"},
    "spill": {"on_failure": "recover", "memory_limit": 4 * 2**20},
}


class Plan(NamedTuple):
    kind: str
    deadline: float | None  # None leaves the default
    seed: int
    faults: int  # in all the lanes together
    only: tuple[str, ...] = ()  # these harms in this order, instead of the deck
    overlap: float = 0.0  # the odds that a second fault falls on top of one
    drivers: int = 2
    minutes: float = math.inf  # after which it stops short of `faults`


class Blow(NamedTuple):
    number: int
    machine: int
    began: float
    effect: harms.Effect
    workers: set[psutil.Process]  # of the meshes that it dooms


class Lane:
    def __init__(self, world: World, plan: Plan, tries: int = 1) -> None:
        """`tries` is how often a named harm that misses is dealt. It is no part of the plan, whose
        text is the seed."""
        self.world, self.plan, self.rng = world, plan, random.Random(f"{plan} {world.folder.name}")
        self.write = Writer(world.folder / "faults.jsonl")
        self.numbers = itertools.count()
        self.tries, self.has_hit = tries, False  # whether the harm that was last dealt has

    def run(self) -> None:
        plan, world = self.plan, self.world
        run_queue.watch(functools.partial(self.write, "run_queue"))
        for name, shape in zip(_DRIVERS, self.rng.sample(world.shapes, plan.drivers)):
            mesh = _DRIVERS[name] | {"shape": shape, "transport": KINDS[plan.kind][1]}
            mesh |= {"deadline": plan.deadline} if plan.deadline else {}
            words = ["--writes=100"] * (plan.kind == "files")
            words += ["--persistent"] * (not plan.only)
            mesh |= {"pure": True} if plan.kind == "pure" else {}
            words += ["--ballast"] * (plan.kind == "pure" and name == "recover")
            world.add_driver(name, mesh, f"--seed={plan.seed}", *words)
        going, end = self.await_loads(0), time.monotonic() + 60 * plan.minutes
        for number, harm in enumerate(self.deal()):
            if not going or self.faults_so_far() >= plan.faults or time.monotonic() > end:
                break
            if number % 6 == 0:
                for disk in world.disks:
                    disk.remember()
            going = self.strike(harm)
        if going:
            self.write("verified", **verify(world.store_words))
        if loses_saves := going and world.disks and not plan.only:
            self.strike(harms.lose_two_disks, beyond=True)
        for driver in world.drivers.values():
            driver.terminate()
        until(lambda: all(x.poll() is not None for x in world.drivers.values()), PATIENCE)
        if loses_saves:
            self.write("given_up", names=remove_lost(world.store_words))
        until(lambda: not self.leftovers(), PATIENCE, pause=1)  # for killed drivers' clean-ups
        self.write("swept", left=self.leftovers())
        self.look_at_targets()
        exits = {name: x.poll() for name, x in world.drivers.items()}
        self.write("over", exits=exits, promised=["swept", *["verified"] * going])

    def look_at_targets(self) -> None:
        """A driver may have been killed before it looked, and after a failure a worker that woke
        may have written since."""
        history = History(self.world.reader.events())
        seen = {event["seed"] for event in history.events if event["kind"] == "file"}
        for call in history.of("write_file"):
            has_failed = not call.succeeded or call.end.get("saw_damage")
            if has_failed or call.begin["seed"] not in seen:
                for poll in files.Write(*map(call.begin.get, files.Write._fields)).looks():
                    self.write("file", **poll)

    def leftovers(self) -> list[str]:
        """With no driver left, a repaired store holds one version of each name, and no more."""
        _rows("repair", self.world.store_words)
        rows = _rows("ls", self.world.store_words)
        left = [row[0] for row in rows if _is_old(row) or row[0].startswith(CHECKPOINTS)]
        store = self.world.folder / "store"
        left += [f"{x.parent.name}/{x.name}" for k in _PASSING for x in store.glob(f"*/{k}/*")]
        if len(versions := {path.name for path in store.glob("*/versions/*")}) > len(rows):
            left.append(f"{len(versions)} versions of {len(rows)} names")
        return left

    def faults_so_far(self) -> int:
        records = self.world.folder.parent.glob("*/faults.jsonl")
        texts = [path.read_text() for path in records]
        return sum(text.count('"hit": [') - text.count('"hit": []') for text in texts)

    def deal(self) -> Iterator[harms.Harm]:
        while self.plan.only:
            for name in self.plan.only:
                for _ in range(self.tries):  # It misses a driver between two sets of workers.
                    yield getattr(harms, name)
                    if self.has_hit:
                        break
        world, can_freeze = self.world, any(disk.can_freeze for disk in self.world.disks)
        usual = harms.ANYWHERE + (harms.ON_OWN_DISKS if world.disks else harms.ON_A_BUCKET)
        usual += harms.ON_A_CLUSTER * world.is_cluster + [harms.slow_disk] * can_freeze
        usual += [harms.cut_link_for_a_while] * (KINDS[self.plan.kind][1] == "tcp")
        usual += [harms.lose_head] * 2 * (type(world) is Cluster)
        usual += harms.WITH_SPARES * isinstance(world, WithSpares)
        usual += harms.ELASTIC * isinstance(world, Elastic)
        usual += [harms.kill_driver] * 8 * (self.plan.kind == "resume")
        usual += [harms.starve, harms.kill_beside_a_function] * 3 * (self.plan.kind == "pure")
        if isinstance(world, Slurm) and world.has_users:
            usual += harms.ON_SLURM
        if isinstance(world, Spilling):
            usual = harms.ANYWHERE + harms.ON_SPILL + harms.ON_A_SPILL_THAT_FREEZES * can_freeze
        deck = usual + [harms.stick_disk] * can_freeze  # once: slow
        while True:
            yield from self.rng.sample(deck, len(deck))
            deck = usual

    def strike(self, harm: harms.Harm, beyond: bool = False) -> bool:
        """Returns whether the world got over it."""
        world, rng = self.world, self.rng
        with contextlib.ExitStack() as undo:
            blows = [self.blow(harm, undo, beyond)]
            self.has_hit = bool(blows[0].effect.hit)
            # A new driver cannot be signalled until it is ready for that.
            if harm is not harms.kill_driver and not beyond and rng.random() < self.plan.overlap:
                time.sleep(rng.choice([0, 1, self.deadline + 3]) * rng.uniform(0.7, 1))
                blows.append(self.blow(rng.choice(harms.ON_TOP), undo))
            struck, effects = time.time(), [blow.effect for blow in blows]
            asleep = {p for effect in effects for p in effect.asleep}
            for blow in blows:
                self.await_ending(blow, asleep, "workers_ended")
            is_loadable = all(effect.loadable for effect in effects)
            lost = None if effects[0].confined or effects[0].harmless else blows[0].machine
            loaded = not is_loadable or self.await_loads(struck, lost)
            time.sleep(max(0.0, blows[0].began + effects[0].seconds - time.time()))
        if beyond:
            return False
        self.write("undone")
        if effects[0].afresh and not self.start_afresh(*effects[0].troubled):
            return False
        if effects[0].repair:
            world.wait_until_whole()
            if not repair(world.store_words):
                self.write("stuck", waiting_for="the store to be repaired")
                return False
        loaded = loaded and self.await_loads(time.time())
        for blow in blows:
            # If a replacement has failed since, the workers beside it must have ended too.
            self.await_ending(blow, asleep, "survivors_ended")
            self.write("settled", fault=blow.number)
        return loaded

    def start_afresh(self, driver: str) -> bool:
        (request := self.world.folder / f"afresh-{driver}").touch()
        if not (done := until(lambda: not request.exists(), PATIENCE)):
            self.write("stuck", waiting_for=f"{driver} to read its arrays and close its mesh")
        return done

    def blow(self, harm: harms.Harm, undo: contextlib.ExitStack, beyond: bool = False) -> Blow:
        world, rng, number = self.world, self.rng, next(self.numbers)
        machine, driver = rng.randrange(world.machines), rng.choice(list(world.drivers))
        if harm is harms.lose_head and isinstance(world, Cluster):
            machine = world.head()
        time.sleep(rng.uniform(0, 0.3))
        until(lambda: world.last(driver)["kind"] == "begin", 2)  # so that it lands in a job
        if self.plan.kind == "files":
            until(lambda: world.last(driver).get("job") == "write_file", 5, pause=0.02)
            time.sleep(rng.uniform(0, 0.1))
        if self.plan.kind == "resume" and harm is harms.kill_driver and rng.random() < 0.6:
            driver = "recover" if driver == "spill" else driver  # Spilled work gets no receipts.
            (world.folder / f"write-{driver}").touch()
            target = world.folder / f"files/long-{driver}.zarr"
            until(lambda: files.could_resume(target), _WRITING, pause=0.05)
        workers = {name: world.workers(name) for name in world.drivers}
        began, target = time.time(), harms.Target(world, machine, driver, self.deadline, rng)
        facts = {"harm": harm.__name__, "machine": machine, "target": driver, "beyond": beyond}
        self.write("fault", fault=number, **facts)
        effect = undo.enter_context(contextlib.contextmanager(harm)(target))
        self.write("struck", fault=number, **effect.for_the_record())
        began = effect.since or began
        doomed = {p for name in effect.doomed for p in workers[name]}
        return Blow(number, machine, began, effect, doomed)

    def await_ending(self, blow: Blow, asleep: set[psutil.Process], kind: str) -> None:
        def kept() -> set[int]:
            """Those that a mesh which recovers by itself now lists beside replacements, if
            unhurt."""
            events = [x for x in self.world.reader.events() if x["kind"] == "workers"]
            newest = {x["driver"]: x["workers"] for x in events if x["time"] > blow.began}
            lists = [x for name, x in newest.items() if _DRIVERS[name]["on_failure"] == "recover"]
            old, meshes = {p.pid for p in blow.workers}, [{pid for pid, _ in x} for x in lists]
            struck = {p.pid for p in blow.workers if p in blow.effect.hit}
            return {pid for pids in meshes if pids - old for pid in pids} - struck

        def left() -> list[int]:
            alive = {p.pid for p in blow.workers - asleep if p.is_running() and is_alive(p.pid)}
            return sorted(alive - kept()) if alive else []

        if blow.workers - asleep:
            until(lambda: not left(), PROMISE + 1)
            self.write(kind, fault=blow.number, left=left())

    @property
    def deadline(self) -> float:
        return self.plan.deadline or 15.0

    def await_loads(self, since: float, lost: int | None = None) -> bool:
        """Until every driver has begun and finished a load, or must queue for a `lost` machine."""
        world = self.world

        def loaded() -> bool:
            begun, done = set(), set()
            for event in self.world.reader.events():
                if event["time"] > since and event["kind"] == "begin":
                    begun.add(event["driver"])
                elif event["kind"] == "end" and "token" in event and event["driver"] in begun:
                    done |= set() if event.get("is_partial") else {event["driver"]}
            late = world.drivers.keys() - done
            may_queue = lost is not None and time.time() > since + _QUEUEING
            if late and may_queue and all(world.must_queue(x, lost) for x in late):
                self.write("queued", drivers=sorted(late))
                return True
            return not late

        if not (done := until(loaded, PATIENCE)):
            self.write("stuck", waiting_for="every driver to load a saved array")
        return done


def repair(store: Sequence[str]) -> bool:
    """Until every chunk has all its copies."""

    def attempt() -> bool:
        with contextlib.redirect_stdout(io.StringIO()) as said:
            status = cli.main(["store", "repair", *store])
        if status:
            print(said.getvalue(), flush=True)
        return not status

    return until(attempt, PATIENCE, pause=1)


def verify(store: Sequence[str]) -> Event:
    """Drivers load only some names. Every one must be whole, before two disks are lost."""
    began = time.time()
    repair(store)
    with contextlib.redirect_stderr(io.StringIO()) as errors:
        rows = _rows("verify", store)
    whole = [row[0] for row in rows if row[3] == "ok" and not _is_old(row)]
    return {"began": began, "whole": whole, "rows": rows, "errors": errors.getvalue()}


def remove_lost(store: Sequence[str]) -> list[str]:
    """As an operator must, since a name that lacks files keeps its old versions. No checkpoint is
    removed, as none should be there."""
    rows = _rows("repair", store, owner="")
    lost = [row[0] for row in rows if row[3].startswith("LOST") and not _is_old(row)]
    if names := [name for name in lost if CHECKPOINTS not in name]:
        _rows("rm", [*store, "--force", *names])
    return names


def _rows(action: str, store: Sequence[str], owner: str = "~ann/") -> list[list[str]]:
    """What `skerry store` says of each version. A Slurm lane's names are shown with their owner."""
    with contextlib.redirect_stdout(io.StringIO()) as said:
        cli.main(["store", action, *store])
    lines = said.getvalue().splitlines()
    return [line.removeprefix(owner).split("\t") for line in lines if "\t" in line]


def _is_old(row: list[str]) -> bool:
    return row[-1].startswith("old version")


if __name__ == "__main__":
    plan = Plan(*json.loads(sys.argv[2]))
    with contextlib.ExitStack() as stack:
        world = KINDS[plan.kind][0](Path(sys.argv[1]), stack)
        world.upgrade_from = sys.argv[4]
        Lane(world, plan, int(sys.argv[3])).run()
