"""The faults. Each is a generator: it strikes, yields what must follow, and then undoes itself."""

import contextlib
import os
import random
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import psutil

from tests.chaos.worlds import Cluster, World, runs
from tests.support.faults import paused, signal_all


class Effect(NamedTuple):
    doomed: Sequence[str] = ()  # the drivers whose meshes must fail
    asleep: Sequence[psutil.Process] = ()  # these cannot be expected to end
    harmless: bool = False  # nothing may fail
    readable: bool = False  # no load may be refused, even at first
    loadable: bool = True  # while it lasts, every driver must manage a load
    repair: bool = False  # the store must be repaired before the next
    seconds: float = 0.0  # the least that it lasts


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


Harm = Callable[[Target], Iterator[Effect]]


def kill_worker(at: Target) -> Iterator[Effect]:
    signal_all(victims := at.worker(), signal.SIGKILL)
    yield Effect([at.driver] * len(victims))


def kill_worker_and_its_successor(at: Target) -> Iterator[Effect]:
    """The second blow falls while the mesh is starting again, or replaying."""
    driver = psutil.Process(at.world.drivers[at.driver].pid)
    old = set(driver.children(recursive=True))
    signal_all(victims := at.worker(), signal.SIGKILL)
    time.sleep(at.rng.uniform(0.5, 3))
    new = [p for p in set(driver.children(recursive=True)) - old if runs(p, "cluster.host")]
    signal_all(new[:1], signal.SIGKILL)
    yield Effect([at.driver] * len(victims))


def pause_worker(at: Target) -> Iterator[Effect]:
    with paused(victims := at.worker()):
        yield Effect([at.driver] * len(victims))


def pause_machine(at: Target) -> Iterator[Effect]:
    users = at.users()
    with paused(victims := at.world.processes(at.machine)):
        yield Effect(users, victims, repair=at.world.is_cluster)


def slow_machine(at: Target) -> Iterator[Effect]:
    """Pauses well short of the deadline, one after another."""
    victims = at.world.processes(at.machine)
    for _ in range(3):
        with paused(victims):
            time.sleep(at.rng.uniform(0.05, min(1.5, at.deadline / 4)))
        time.sleep(0.05)
    yield Effect(harmless=True)


def pause_driver(at: Target) -> Iterator[Effect]:
    with paused([psutil.Process(at.world.drivers[at.driver].pid)]):
        time.sleep(min(at.deadline + 2, 6))
    yield Effect(harmless=True)


def _cut(at: Target, *directions: str) -> Iterator[Effect]:
    users = at.users()
    at.world.cut(at.machine, directions)
    yield Effect(users, repair=at.world.is_cluster)
    at.world.heal()


def cut_off(at: Target) -> Iterator[Effect]:
    yield from _cut(at, "in", "out")


def cut_one_way(at: Target) -> Iterator[Effect]:
    yield from _cut(at, at.rng.choice(["in", "out"]))


def cut_pair(at: Target) -> Iterator[Effect]:
    """Everyone else still hears both machines."""
    assert isinstance(at.world, Cluster)
    at.world.cut_pair(*at.rng.sample(range(at.world.machines), 2))
    yield Effect(loadable=False, repair=True, seconds=at.deadline + 10)
    at.world.heal()


def cut_drivers(at: Target) -> Iterator[Effect]:
    assert isinstance(at.world, Cluster)
    at.world.cut_drivers()
    yield Effect(list(at.world.drivers), loadable=False, repair=True, seconds=at.deadline + 5)
    at.world.heal()


def kill_daemon(at: Target) -> Iterator[Effect]:
    """One of Ray's processes, the broker or a disk's server. The node must put it right."""
    _, *own = at.world.processes(at.machine)
    daemons = [p for p in own if any(runs(p, x) for x in ("gcs_server", "raylet", "node.run_"))]
    signal_all(at.rng.sample(daemons, 1), signal.SIGKILL)
    yield Effect(repair=True, seconds=at.deadline + 10)


def _restart(at: Target, change: Callable[[], None]) -> Iterator[Effect]:
    world, users = at.world, at.users()
    victims = world.processes(at.machine) + ([] if world.is_cluster else world.disk_servers())
    signal_all(victims, signal.SIGSTOP)
    signal_all(victims, signal.SIGKILL)
    change()
    yield Effect(users, repair=True)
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
    with paused(at.rng.sample(at.world.disk_servers(), 1)):
        yield Effect(readable=True, repair=True, seconds=3)


def fill_disk(at: Target) -> Iterator[Effect]:
    ballast = at.world.disks[at.machine].mount / "ballast"
    with open(ballast, "wb", buffering=0) as file:
        for size in (2**24, 2**20, 2**16, 2**12, 2**10):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), ballast.stat().st_size, size)
    yield Effect(readable=True, repair=True, seconds=3)
    ballast.unlink()


def stick_disk(at: Target) -> Iterator[Effect]:
    """Every write to it blocks in the kernel, for longer than anyone may wait."""
    mount = at.world.disks[at.machine].mount
    subprocess.run(["fsfreeze", "--freeze", mount], check=True)
    try:
        yield Effect(readable=True, repair=True, seconds=35)
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", mount], check=True)


def _damage(at: Target, machine: int, pattern: str) -> None:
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


def corrupt_chunks(at: Target) -> Iterator[Effect]:
    _damage(at, at.machine, "versions/*/*/c*")
    yield Effect(readable=True, repair=True, seconds=2)


def corrupt_records(at: Target) -> Iterator[Effect]:
    _damage(at, at.machine, "records/*")
    yield Effect(readable=True, repair=True)


def swap_chunks(at: Target) -> Iterator[Effect]:
    """Each file is sound in itself, but is under another's name."""
    with contextlib.suppress(OSError):
        for folder in list(at.world.disks[at.machine].link.glob("versions/*/big")):
            with contextlib.suppress(OSError, ValueError):
                a, b = at.rng.sample(list(folder.glob("c*")), 2)
                first, second = a.read_bytes(), b.read_bytes()
                a.write_bytes(second)
                b.write_bytes(first)
    yield Effect(readable=True, repair=True, seconds=2)


def kill_driver(at: Target) -> Iterator[Effect]:
    at.world.drivers[at.driver].kill()
    at.world.drivers[at.driver].wait()
    at.world.start_driver(at.driver)
    yield Effect([at.driver])


def interrupt(at: Target) -> Iterator[Effect]:
    for _ in range(12):
        at.world.drivers[at.driver].send_signal(signal.SIGINT)
        time.sleep(at.rng.uniform(0.01, 0.2))
    yield Effect(harmless=True)


def lose_two_disks(at: Target) -> Iterator[Effect]:
    """More than is promised to be survived. A lane ends with it."""
    first, second = at.rng.sample(range(at.world.machines), 2)
    _damage(at, first, "versions/*/*/c*")
    disk = at.world.disks[second]
    disk.become(disk.blank())
    yield Effect(loadable=False, seconds=4)


# A lane deals these like cards, so that it meets every kind before it meets one twice.
DECK: list[Harm] = [
    *(kill_worker, kill_worker, kill_worker_and_its_successor, pause_worker, kill_driver),
    *(kill_machine, pause_machine, slow_machine, pause_driver, cut_off, cut_one_way),
    *(empty_disk, old_disk, old_disk, fill_disk, pause_disk_server),
    *(corrupt_chunks, corrupt_records, swap_chunks, interrupt, interrupt),
]
ON_A_CLUSTER: list[Harm] = [cut_pair, cut_drivers, kill_daemon, kill_daemon]
