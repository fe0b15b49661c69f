"""The faults. Each is a generator: it strikes, yields what must follow, and then undoes itself."""

import contextlib
import os
import random
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import psutil

from tests.chaos.record import Event
from tests.chaos.worlds import Bucket, Cluster, World, runs
from tests.support.faults import paused, signal_all


class Effect(NamedTuple):
    hit: Sequence[object]  # the processes, links or files that it struck; none, if it missed
    doomed: Sequence[str] = ()  # the drivers whose meshes must fail
    confined: bool = False  # and no other mesh may
    asleep: Sequence[psutil.Process] = ()  # these cannot be expected to end
    harmless: bool = False  # nothing may fail
    readable: bool = False  # no load may be refused, even at first
    loadable: bool = True  # while it lasts, every driver must manage a load
    repair: bool = False  # the store must be repaired before the next
    seconds: float = 0.0  # the least that it lasts

    def for_the_record(self) -> Event:
        told = {key: getattr(self, key) for key in ("doomed", "confined", "harmless", "readable")}
        return told | {"hit": [x.pid if hasattr(x, "pid") else str(x) for x in self.hit[:8]]}


class Target(NamedTuple):
    world: World
    machine: int
    driver: str
    deadline: float
    rng: random.Random

    def users(self) -> list[str]:
        return [name for name in self.world.drivers if self.world.workers(name, self.machine)]

    def worker(self) -> list[psutil.Process]:
        workers = self.world.workers(self.driver)
        return self.rng.sample(workers, min(1, len(workers)))

    def one_mesh(self, victims: Sequence[psutil.Process]) -> Effect:
        return Effect(victims, [self.driver] * bool(victims), confined=True, readable=True)


def _one_disk(hit: Sequence[object], seconds: float) -> Effect:
    return Effect(hit, confined=True, readable=True, repair=True, seconds=seconds)


Harm = Callable[[Target], Iterator[Effect]]


def kill_worker(at: Target) -> Iterator[Effect]:
    signal_all(victims := at.worker(), signal.SIGKILL)
    yield at.one_mesh(victims)


def kill_worker_and_its_successor(at: Target) -> Iterator[Effect]:
    """The second blow falls while the mesh is starting again, or replaying."""
    driver = psutil.Process(at.world.drivers[at.driver].pid)
    old = set(driver.children(recursive=True))
    signal_all(victims := at.worker(), signal.SIGKILL)
    time.sleep(at.rng.uniform(0.5, 3))
    new = [p for p in set(driver.children(recursive=True)) - old if runs(p, "cluster.agent")]
    signal_all(new[:1], signal.SIGKILL)
    yield at.one_mesh([*victims, *new[:1]])  # the first may have come as the mesh was closing


def pause_worker(at: Target) -> Iterator[Effect]:
    with paused(victims := at.worker()):
        yield at.one_mesh(victims)


def pause_machine(at: Target) -> Iterator[Effect]:
    users = at.users()
    with paused(victims := at.world.processes(at.machine)):
        yield Effect(victims, users, asleep=victims, repair=at.world.is_cluster)


def slow_machine(at: Target) -> Iterator[Effect]:
    """Pauses well short of the deadline, one after another."""
    victims = at.world.processes(at.machine)
    for _ in range(3):
        with paused(victims):
            time.sleep(at.rng.uniform(0.05, min(1.5, at.deadline / 4)))
        time.sleep(0.05)
    yield Effect(victims, harmless=True)


def pause_driver(at: Target) -> Iterator[Effect]:
    with paused(victims := [psutil.Process(at.world.drivers[at.driver].pid)]):
        time.sleep(min(at.deadline + 2, 6))
    yield Effect(victims, harmless=True)


def _cut(at: Target, *directions: str) -> Iterator[Effect]:
    users = at.users()
    yield Effect(at.world.cut(at.machine, directions), users, repair=at.world.is_cluster)
    at.world.heal()


def cut_off(at: Target) -> Iterator[Effect]:
    yield from _cut(at, "in", "out")


def cut_one_way(at: Target) -> Iterator[Effect]:
    yield from _cut(at, at.rng.choice(["in", "out"]))


def cut_pair(at: Target) -> Iterator[Effect]:
    """Everyone else still hears both machines."""
    assert isinstance(at.world, Cluster)
    at.world.cut_pair(*(pair := at.rng.sample(range(at.world.machines), 2)))
    yield Effect(pair, loadable=False, repair=True, seconds=at.deadline + 10)
    at.world.heal()


def cut_drivers(at: Target) -> Iterator[Effect]:
    assert isinstance(at.world, Cluster)
    at.world.cut_drivers()
    drivers = list(at.world.drivers)
    yield Effect(drivers, drivers, loadable=False, repair=True, seconds=at.deadline + 5)
    at.world.heal()


def kill_daemon(at: Target) -> Iterator[Effect]:
    """One of Ray's or Slurm's processes, or a disk's server. The node must put it right."""
    assert isinstance(at.world, Cluster)
    own = at.world.processes(at.machine)
    daemons = [p for p in own if any(runs(p, x) for x in at.world.daemons)]
    signal_all(victims := at.rng.sample(daemons, 1), signal.SIGKILL)
    yield Effect(victims, repair=True, seconds=at.deadline + 10)


def _restart(at: Target, change: Callable[[], None]) -> Iterator[Effect]:
    world, users = at.world, at.users()
    victims = world.processes(at.machine) + ([] if world.is_cluster else world.disk_servers())
    signal_all(victims, signal.SIGSTOP)
    signal_all(victims, signal.SIGKILL)
    change()
    yield Effect(victims, users, readable=world.store_outlives(at.machine), repair=True)
    world.start(at.machine)


def kill_machine(at: Target) -> Iterator[Effect]:
    yield from _restart(at, lambda: None)


def empty_disk(at: Target) -> Iterator[Effect]:
    disk = at.world.disks[at.machine]
    yield from _restart(at, lambda: disk.become(disk.blank()))


def old_disk(at: Target) -> Iterator[Effect]:
    disk = at.world.disks[at.machine]
    old, disk.old = disk.old or disk.blank(), None
    yield from _restart(at, lambda: disk.become(old))


def pause_disk_server(at: Target) -> Iterator[Effect]:
    with paused(victims := at.rng.sample(at.world.disk_servers(), 1)):
        yield _one_disk(victims, 3)


def pause_bucket(at: Target) -> Iterator[Effect]:
    """For a moment, or for longer than anyone may wait."""
    assert isinstance(at.world, Bucket)
    with paused(victims := [psutil.Process(at.world.server.pid)]):
        yield Effect(victims, loadable=False, seconds=at.rng.choice([5, 45]))


def cut_bucket(at: Target) -> Iterator[Effect]:
    """One way, so that a request may take effect and never be answered."""
    assert isinstance(at.world, Bucket)
    at.world.cut_server(end := at.rng.choice(["sport", "sport", "dport"]))
    yield Effect([end], loadable=False, seconds=at.rng.choice([5, 25, 45]))
    at.world.heal()


def fill_disk(at: Target) -> Iterator[Effect]:
    ballast = at.world.disks[at.machine].mount / "ballast"
    with open(ballast, "wb", buffering=0) as file:
        for size in (2**24, 2**20, 2**16, 2**12, 2**10):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), ballast.stat().st_size, size)
    yield _one_disk([ballast], 3)
    ballast.unlink()


def stick_disk(at: Target) -> Iterator[Effect]:
    """Every write to it blocks in the kernel, for longer than anyone may wait."""
    mount = at.world.disks[at.machine].mount
    subprocess.run(["fsfreeze", "--freeze", mount], check=True)
    try:
        yield _one_disk([mount], 35)
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", mount], check=True)


def _damage(at: Target, machine: int, pattern: str) -> list[Path]:
    hit = []
    with contextlib.suppress(OSError):
        for path in list(at.world.disks[machine].link.glob(pattern)):
            with contextlib.suppress(OSError, ValueError), path.open("r+b") as file:
                place, odds = at.rng.randrange(path.stat().st_size), at.rng.random()
                if odds < 0.5:
                    byte = os.pread(file.fileno(), 1, place) or b"\0"
                    os.pwrite(file.fileno(), bytes([byte[0] ^ 1 << at.rng.randrange(8)]), place)
                elif odds < 0.6:
                    file.truncate(place)
                elif odds < 0.7:
                    path.unlink()
                hit += [path] * (odds < 0.7)
    return hit


def corrupt_chunks(at: Target) -> Iterator[Effect]:
    yield _one_disk(_damage(at, at.machine, "versions/*/*/c*"), 2)


def corrupt_records(at: Target) -> Iterator[Effect]:
    yield _one_disk(_damage(at, at.machine, "records/*"), 0)


def swap_chunks(at: Target) -> Iterator[Effect]:
    """Each file is sound in itself, but is under another's name."""
    hit = []
    with contextlib.suppress(OSError):
        for folder in list(at.world.disks[at.machine].link.glob("versions/*/*/")):
            with contextlib.suppress(OSError, ValueError):
                a, b = at.rng.sample(list(folder.glob("c*")), 2)
                first, second = a.read_bytes(), b.read_bytes()
                a.write_bytes(second)
                b.write_bytes(first)
                hit += a, b
    yield _one_disk(hit, 2)


def kill_driver(at: Target) -> Iterator[Effect]:
    (victim := at.world.drivers[at.driver]).kill()
    victim.wait()
    at.world.start_driver(at.driver)
    yield Effect([victim], [at.driver], confined=True, readable=True)


def interrupt(at: Target) -> Iterator[Effect]:
    for _ in range(12):
        at.world.drivers[at.driver].send_signal(signal.SIGINT)
        time.sleep(at.rng.uniform(0.01, 0.2))
    yield Effect([at.driver], harmless=True)


def lose_two_disks(at: Target) -> Iterator[Effect]:
    """More than is promised to be survived. A lane ends with it."""
    first, second = at.rng.sample(range(at.world.machines), 2)
    hit = _damage(at, first, "versions/*/*/c*")
    disk = at.world.disks[second]
    disk.become(disk.blank())
    yield Effect(hit, loadable=False, seconds=4)


# A lane deals these like cards, so that it meets every kind before it meets one twice.
ANYWHERE: list[Harm] = [
    *(kill_worker, kill_worker, kill_worker_and_its_successor, pause_worker, kill_driver),
    *(kill_machine, pause_machine, slow_machine, pause_driver, cut_off, cut_one_way),
    *(interrupt, interrupt),
]
ON_OWN_DISKS: list[Harm] = [
    *(empty_disk, old_disk, old_disk, fill_disk, pause_disk_server),
    *(corrupt_chunks, corrupt_records, swap_chunks),
]
ON_A_BUCKET: list[Harm] = [pause_bucket, cut_bucket]
ON_A_CLUSTER: list[Harm] = [cut_pair, cut_drivers, kill_daemon, kill_daemon]
# These harm no disk, so one may fall while another fault is in force, or is being recovered from.
ON_TOP: list[Harm] = [kill_worker, kill_worker, pause_worker, kill_driver, pause_driver, interrupt]
