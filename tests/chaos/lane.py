"""One world, its drivers, and one fault after another, with repair between."""

import contextlib
import io
import json
import random
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import psutil

from skerry import cli
from tests.chaos import harms
from tests.chaos.checker import PATIENCE, PROMISE
from tests.chaos.record import Event, Writer
from tests.chaos.worlds import Cluster, World

_EXPECTED = "doomed", "harmless", "readable"


class Plan(NamedTuple):
    cluster: bool
    deadline: float | None  # None leaves the default
    seed: int
    faults: int  # in all the lanes together
    only: tuple[str, ...] = ()  # these harms in this order, instead of the deck


class Lane:
    def __init__(self, world: World, plan: Plan) -> None:
        self.world, self.plan, self.rng = world, plan, random.Random(f"{plan} {world.folder.name}")
        self.write = Writer(world.folder / "faults.jsonl")

    def run(self) -> None:
        plan, world = self.plan, self.world
        for mode, shape in zip(("raise", "recover"), self.rng.sample(world.shapes, 2)):
            mesh = {"shape": shape, "on_failure": mode}
            mesh |= {"deadline": plan.deadline} if plan.deadline else {}
            world.add_driver(mode, mesh, f"--seed={plan.seed}")
        going = self.await_loads(0)
        for number, harm in enumerate(self.deal()):
            if not going or self.faults_so_far() >= plan.faults:
                break
            if number % 6 == 0:
                for disk in world.disks:
                    disk.remember()
            going = self.strike(harm)
        if going and not plan.only:
            self.strike(harms.lose_two_disks, beyond=True)
        for driver in world.drivers.values():
            driver.terminate()
        _until(lambda: all(x.poll() is not None for x in world.drivers.values()), PATIENCE)
        self.write("over", exits={name: x.poll() for name, x in world.drivers.items()})

    def faults_so_far(self) -> int:
        records = self.world.folder.parent.glob("*/faults.jsonl")
        return sum(path.read_text().count('"kind": "fault"') for path in records)

    def deal(self) -> Iterator[harms.Harm]:
        while self.plan.only:
            yield from (getattr(harms, name) for name in self.plan.only)
        usual = harms.DECK + harms.ON_A_CLUSTER * self.world.is_cluster
        deck = usual + [harms.stick_disk] * self.world.disks[0].can_freeze  # once, as it is slow
        while True:
            yield from self.rng.sample(deck, len(deck))
            deck = usual

    def strike(self, harm: harms.Harm, beyond: bool = False) -> bool:
        """Returns whether the world got over it."""
        world, rng = self.world, self.rng
        machine, driver = rng.randrange(world.machines), rng.choice(list(world.drivers))
        time.sleep(rng.uniform(0, 0.3))
        _until(lambda: self.last(driver)["kind"] == "begin", 2)  # so that it lands in a job
        workers = {name: world.workers(name) for name in world.drivers}
        began, target = time.time(), harms.Target(world, machine, driver, self.deadline, rng)
        self.write("fault", harm=harm.__name__, machine=machine, target=driver, beyond=beyond)
        with contextlib.contextmanager(harm)(target) as effect:
            struck = time.time()
            self.write("struck", **{key: getattr(effect, key) for key in _EXPECTED})
            ending = {p for name in effect.doomed for p in workers[name]} - set(effect.asleep)
            _until(lambda: not any(map(_is_alive, ending)), PROMISE + 1)
            if ending:
                self.write("workers_ended", left=[p.pid for p in ending if _is_alive(p)])
            loaded = not effect.loadable or self.await_loads(struck)
            time.sleep(max(0.0, began + effect.seconds - time.time()))
        if beyond:
            return False
        self.write("undone")
        if effect.repair:
            world.wait_until_whole()
            if not _until(self.repair, PATIENCE, pause=1):
                self.write("stuck", waiting_for="the store to be repaired")
                return False
        loaded = loaded and self.await_loads(time.time())
        self.write("settled")
        return loaded

    @property
    def deadline(self) -> float:
        return self.plan.deadline or 15.0

    def last(self, driver: str) -> Event:
        return next(e for e in reversed(self.world.reader.events()) if e.get("driver") == driver)

    def await_loads(self, since: float) -> bool:
        """Until every driver has begun and finished a load."""

        def loaded() -> bool:
            begun, done = set(), set()
            for event in self.world.reader.events():
                if event["time"] > since and event["kind"] == "begin":
                    begun.add(event["driver"])
                elif event["kind"] == "end" and "token" in event and event["driver"] in begun:
                    done.add(event["driver"])
            return len(done) == len(self.world.drivers)

        if not (done := _until(loaded, PATIENCE)):
            self.write("stuck", waiting_for="every driver to load a saved array")
        return done

    def repair(self) -> bool:
        with contextlib.redirect_stdout(io.StringIO()) as said:
            status = cli.main(["store", "repair", *self.world.store_words])
        if status:
            print(said.getvalue(), flush=True)
        return not status


def _is_alive(process: psutil.Process) -> bool:
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def _until(condition: Callable[[], bool], seconds: float, pause: float = 0.1) -> bool:
    give_up = time.monotonic() + seconds
    while not (met := condition()) and time.monotonic() < give_up:
        time.sleep(pause)
    return met


if __name__ == "__main__":
    plan = Plan(*json.loads(sys.argv[2]))
    with contextlib.ExitStack() as stack:
        Lane((Cluster if plan.cluster else World)(Path(sys.argv[1]), stack), plan).run()
