"""The faults. Each is a generator: it strikes, yields what must follow, and then undoes itself."""

import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import psutil

from tests.chaos import intruder
from tests.chaos.checker import PATIENCE, PROMISE, History
from tests.chaos.record import Event
from tests.chaos.worlds import GRACE, Bucket, Cluster, Disk, Slurm, Spilling, World, runs, until
from tests.support.faults import paused, signal_all
from tests.support.processes import is_alive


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
    troubled: Sequence[str] = ()  # drivers that may wait for its link, or lose what they spill
    afresh: bool = False  # and they then read all that they hold, and open another mesh
    spared: Sequence[str] = ()  # drivers whose open meshes must keep their workers
    strays: Sequence[int] = ()  # processes that it caused to start, which no mesh uses or has ended
    since: float | None = None  # when it struck, if that was long after it was set going

    def for_the_record(self) -> Event:
        told = {key: getattr(self, key) for key in ("doomed", "confined", "harmless", "readable")}
        told |= {"spared": self.spared, "strays": self.strays}
        told |= {"troubled": self.troubled} | ({"since": self.since} if self.since else {})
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


def kill_saver(at: Target) -> Iterator[Effect]:
    """A mesh that recovers loses a machine's workers, just as a save's file is whole there."""

    def files() -> set[tuple[int, Path]]:
        found = set[tuple[int, Path]]()
        for k, disk in enumerate(at.world.disks):
            with contextlib.suppress(OSError):
                found.update((k, x) for x in disk.link.glob("versions/*/*/c*[0-9]"))
        return found

    def is_saving() -> bool:
        return at.world.last("recover").get("job") in ("save", "update")

    until(lambda: not at.world.disks or is_saving(), 10, pause=0.005)
    before, workers = files(), [at.world.workers("recover", k) for k in range(at.world.machines)]
    until(lambda: bool(files() - before), 2, pause=0)
    machine, _ = min(files() - before, default=(at.machine, None))
    signal_all(workers[machine], signal.SIGKILL)
    yield at._replace(driver="recover").one_mesh(workers[machine])


def kill_worker_and_its_successor(at: Target) -> Iterator[Effect]:
    """The second blow falls while the mesh is starting again, or replaying."""
    driver = psutil.Process(at.world.drivers[at.driver].pid)
    old = {p for p in driver.children(recursive=True) if not _keeper_of(p)}
    signal_all(victims := at.worker(), signal.SIGKILL)
    time.sleep(at.rng.uniform(0.5, 3))
    new = [p for p in set(driver.children(recursive=True)) - old if runs(p, "cluster.agent")]
    new = new[: 1 + any(map(_keeper_of, new[:1]))]  # A reserve alone would be too light a blow.
    signal_all(new, signal.SIGKILL)
    yield at.one_mesh([*victims, *new])  # the first may have come as the mesh was closing


def kill_beside_a_function(at: Target) -> Iterator[Effect]:
    until(lambda: at.world.last("recover").get("job") == "beside_a_function", 10, pause=0.005)
    time.sleep(at.rng.uniform(0.05, 0.2))
    yield from kill_worker(at._replace(driver="recover"))


def starve(at: Target) -> Iterator[Effect]:
    """A mesh that recovers has its workers killed, again and again, until it lowers its limit."""

    def has_lowered() -> bool:
        said = (x.get("message", "") for x in at.world.reader.events() if x["time"] > began)
        return any("memory_limit is lowered" in text for text in said)

    def kill_new_workers() -> bool:
        for process in {*driver.children(recursive=True)} - {*victims}:
            with contextlib.suppress(OSError, psutil.NoSuchProcess):  # Only workers offer to go.
                is_worker = Path(f"/proc/{process.pid}/oom_score_adj").read_text() == "1000\n"
                if is_worker and time.time() > process.create_time() + 0.3:
                    signal_all([process], signal.SIGKILL)
                    victims.append(process)
        return has_lowered()

    began, driver = time.time(), psutil.Process(at.world.drivers["recover"].pid)
    victims = list[psutil.Process]()
    until(kill_new_workers, 20, pause=0.02)
    effect = at._replace(driver="recover").one_mesh(victims)
    yield effect._replace(troubled=["recover"], afresh=True)


def kill_replacements_agent(at: Target) -> Iterator[Effect]:
    """A local mesh that recovers loses a worker, and its replacement's agent as that takes over."""

    def agents() -> set[psutil.Process]:
        with contextlib.suppress(psutil.NoSuchProcess):
            return {x for x in driver.children() if runs(x, "cluster.agent") and x.children()}
        return set()

    def has_taken_over() -> bool:
        said = (x for x in at.world.reader.events()[-50:] if x["time"] > began)
        return any("is being repeated" in x.get("message", "") for x in said)

    at, began = at._replace(driver="recover"), time.time()
    driver = psutil.Process(at.world.drivers[at.driver].pid)
    old = {x for x in driver.children() if not _keeper_of(x)}
    signal_all(victims := at.worker(), signal.SIGKILL)
    until(has_taken_over, 3, pause=0.002)
    signal_all(new := list(agents() - old), signal.SIGKILL)
    yield at.one_mesh([*victims, *new])


def sicken_machine(at: Target) -> Iterator[Effect]:
    """A mesh that recovers has its workers on one machine killed, and then their replacements."""
    at = at._replace(driver="recover")
    signal_all(victims := at.world.workers(at.driver, at.machine), signal.SIGKILL)
    until(lambda: not victims or bool({*at.world.workers(at.driver, at.machine)} - {*victims}), 15)
    signal_all(new := at.world.workers(at.driver, at.machine), signal.SIGKILL)
    yield at.one_mesh([*victims, *new])


def give_notice(at: Target) -> Iterator[Effect]:
    """A node gets SIGTERM, and ends within its grace. Any mesh may lose its workers there."""
    world = at.world
    node, *_ = victims = world.processes(at.machine)
    node.terminate()
    until(lambda: not is_alive(node.pid), GRACE + PROMISE)
    strays = [x.pid for x in victims if x.is_running() and is_alive(x.pid)]
    yield Effect(victims, readable=world.store_outlives(at.machine), repair=True, strays=strays)
    world.start(at.machine)


def _keeper_of(process: psutil.Process) -> psutil.Process | None:
    """Its parent, if it is an agent that has forked nothing, as a reserve is."""
    with contextlib.suppress(psutil.NoSuchProcess):
        if runs(process, "cluster.agent") and not process.children():
            return None if not (x := process.parent()) or runs(x, "cluster.agent") else x
    return None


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


def suspect_falsely(at: Target) -> Iterator[Effect]:
    """A pause that starts replacements, and is well short of the deadline. They must then end.
    A driver or a pilot may keep one reserve."""

    def agents() -> set[psutil.Process]:
        return {p for p in psutil.process_iter() if runs(p, "cluster.agent")}

    def strays() -> list[int]:
        listed = {p for k in range(at.world.machines) for p in World.processes(at.world, k)}
        for process in list(listed):  # An agent's compiler has the same command line.
            with contextlib.suppress(psutil.NoSuchProcess):
                listed.update(process.children(recursive=True))
        listed.update({x: p for p in agents() if (x := _keeper_of(p)) and x.pid > 1}.values())
        return [p.pid for p in started - listed if p.is_running() and is_alive(p.pid)]

    before = {p for p in agents() if not _keeper_of(p)}
    with paused(victims := at.world.processes(at.machine) * (at.deadline > 10)):
        time.sleep(bool(victims) * at.rng.uniform(5, 7))
        started = agents() - before
    until(lambda: not strays(), PROMISE)
    yield Effect(victims, harmless=True, strays=strays())


def wake_beside_replacement(at: Target) -> Iterator[Effect]:
    """One mesh's part of a machine sleeps until that mesh has given it up."""
    world, began = at.world, time.time()

    def is_told() -> bool:
        return History(world.reader.events()).mesh_at("recover", began)[1] < time.time()

    victims = set(world.workers("recover", at.machine))
    with contextlib.suppress(psutil.NoSuchProcess):
        victims |= {x for p in victims if runs(x := p.parent(), "cluster.agent")}
    with paused(list(victims)):
        until(lambda: not victims or is_told(), PROMISE + 1, pause=0.2)
        time.sleep(at.rng.choice([0, 0.3, 1.5]))
    yield at._replace(driver="recover").one_mesh(list(victims))


def lose_head(at: Target) -> Iterator[Effect]:
    """Meshes that have no worker on its machine must go on."""
    spared = [x for x in at.world.drivers if at.world.workers(x) and x not in at.users()]
    for effect in kill_machine(at):
        yield effect._replace(spared=spared)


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


def _fill(disk: Disk) -> Path:
    with open(ballast := disk.mount / "ballast", "ab", buffering=0) as file:
        for size in (2**24, 2**20, 2**16, 2**12, 2**10):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), ballast.stat().st_size, size)
    return ballast


def fill_disk(at: Target) -> Iterator[Effect]:
    yield _one_disk([ballast := _fill(at.world.disks[at.machine])], 3)
    ballast.unlink()


@contextlib.contextmanager
def _frozen(disk: Disk) -> Iterator[None]:
    """Every write to it blocks in the kernel."""
    subprocess.run(["fsfreeze", "--freeze", disk.mount], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", disk.mount], check=True)


def _stutter(at: Target, disk: Disk) -> Effect:
    for _ in range(6):
        with _frozen(disk):
            time.sleep(at.rng.uniform(0.2, min(1.5, at.deadline / 4)))
        time.sleep(0.05)
    return Effect([disk.mount], harmless=True)


def slow_disk(at: Target) -> Iterator[Effect]:
    yield _stutter(at, at.world.disks[at.machine])


def stick_disk(at: Target) -> Iterator[Effect]:
    """For longer than anyone may wait."""
    with _frozen(disk := at.world.disks[at.machine]):
        yield _one_disk([disk.mount], 35)


def slow_spill(at: Target) -> Iterator[Effect]:
    assert isinstance(at.world, Spilling)
    yield _stutter(at, at.world.spill)


def _spoilt_spill(hit: Sequence[object], seconds: float) -> Effect:
    effect = Effect(hit, confined=True, readable=True, loadable=False, seconds=seconds)
    return effect._replace(troubled=["spill"], afresh=True)


def fill_spill(at: Target) -> Iterator[Effect]:
    assert isinstance(at.world, Spilling)
    for _ in range(30):  # Whatever room the workers give back is taken too.
        ballast = _fill(at.world.spill)
        time.sleep(0.1)
    yield _spoilt_spill([ballast], 6)
    ballast.unlink()


def damage_spill(at: Target) -> Iterator[Effect]:
    """Between two jobs. While an operation reads a mapped file, this would damage its memory."""
    world, hit = at.world, []
    assert isinstance(world, Spilling)

    def is_idle(workers: list[psutil.Process]) -> bool:
        used = [worker.cpu_times()[:2] for worker in workers]
        for _ in range(10):
            time.sleep(0.05)
            if any(worker.status() != psutil.STATUS_SLEEPING for worker in workers):
                return False
        return used == [worker.cpu_times()[:2] for worker in workers]

    def attempt() -> bool:
        with paused([psutil.Process(world.drivers["spill"].pid)]):
            last = world.last("spill")
            with contextlib.suppress(psutil.Error, OSError):
                workers = world.workers("spill")
                if last["kind"] == "end" and "got" in last and is_idle(workers):
                    for path in Path(f"/proc/{at.rng.choice(workers).pid}/fd").iterdir():
                        if path.readlink().is_relative_to(world.spill.mount):
                            hit.extend([path] * _flip(path, at.rng))
        return bool(hit)

    until(attempt, 10)
    yield _spoilt_spill(hit, 0)


def _flip(path: Path, rng: random.Random) -> bool:
    with path.open("r+b") as file:
        if size := path.stat().st_size:
            byte = os.pread(file.fileno(), 1, place := rng.randrange(size))
            os.pwrite(file.fileno(), bytes([byte[0] ^ 1 << rng.randrange(8)]), place)
    return bool(size)


def hang_spill(at: Target) -> Iterator[Effect]:
    """Until its driver has been told. It misses unless some worker soon waits for the disk."""
    world = at.world
    assert isinstance(world, Spilling)
    began, workers = time.time(), world.workers("spill")

    def blocked() -> list[psutil.Process]:
        with contextlib.suppress(OSError):
            return [p for p in workers if "rwsem" in Path(f"/proc/{p.pid}/wchan").read_text()]
        return []

    def is_told() -> bool:
        return History(world.reader.events()).mesh_at("spill", began)[1] < time.time()

    with _frozen(world.spill):
        if until(blocked, 3) and (hit := blocked()):
            yield Effect(hit, ["spill"], True, workers, readable=True, loadable=False)
            until(is_told, began + PROMISE + 1 - time.time(), pause=0.5)
            return
    yield Effect([], harmless=True)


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


def corrupt_manifests(at: Target) -> Iterator[Effect]:
    yield _one_disk(_damage(at, at.machine, "manifests/*/*"), 2)


def lose_manifests(at: Target) -> Iterator[Effect]:
    hit = []
    for folder in list(at.world.disks[at.machine].link.glob("manifests/*")):
        with contextlib.suppress(OSError):
            shutil.rmtree(folder)
            hit.append(folder)
    yield _one_disk(hit, 2)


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


def signal_driver(at: Target) -> Iterator[Effect]:
    """Its handler cancels the work, or reads a value."""
    for _ in range(12):
        at.world.drivers[at.driver].send_signal(signal.SIGUSR1)
        time.sleep(at.rng.uniform(0.01, 0.3))
    yield Effect([at.driver], harmless=True)


def signal_workers(at: Target) -> Iterator[Effect]:
    """A batch system's warning that time is running out."""
    victims = at.world.workers(at.driver)
    for number in (signal.SIGUSR1, signal.SIGUSR2) * 3:
        signal_all(victims, number)
        time.sleep(0.1)
    yield Effect(victims, harmless=True)


def cut_link_for_a_while(at: Target) -> Iterator[Effect]:
    """For longer than the deadline, but less than a mesh that recovers by itself will wait."""
    world, hit = at.world, []
    for pair in at.rng.sample([*itertools.permutations(range(world.machines), 2)], 6):
        if hit := world.cut_workers("recover", *pair):
            break
    effect = Effect(hit, confined=True, readable=True, loadable=False, troubled=["recover"])
    yield effect._replace(seconds=bool(hit) * (at.deadline + 5))
    world.heal()


def damage_link(at: Target) -> Iterator[Effect]:
    """Three large packets are altered, in a way that TCP's checksum cannot tell."""
    world = at.world
    assert isinstance(world, Cluster)
    other = at.rng.choice([k for k in range(world.machines) if k != at.machine])
    words = "-m", "tests.chaos.real.links", "damage", world.address(other), "--seconds=4"
    command = *world.inside(at.machine), sys.executable, *words, "--count=3"
    hit = [json.loads(line)["bytes"] for line in subprocess.check_output(command).splitlines()]
    yield Effect(hit, readable=True, seconds=3)


def time_out(at: Target) -> Iterator[Effect]:
    """A job's time limit is brought forward to now. Slurm looks at those twice a minute, and the
    fault misses if the mesh has by then seen the new limit and moved to another job."""
    workers, job, since = at.world.workers(at.driver), "", (began := time.time())
    with contextlib.suppress(psutil.Error, LookupError):
        job = workers[0].environ()["SLURM_JOB_ID"]

    def has_ended() -> bool:
        nonlocal since
        asked, words = time.time(), ("squeue", "-h", "--states=all", f"--jobs={job}", "-o%T")
        if is_running := subprocess.run(words, capture_output=True).stdout == b"RUNNING\n":
            since = asked
        return not is_running

    if job:
        subprocess.run(["scontrol", "update", f"job={job}", "endtime=now+1"])
        until(has_ended, PATIENCE, pause=0.3)
    said = job and subprocess.run(["scontrol", "show", "job", job], capture_output=True).stdout
    time.sleep(1)  # a move is logged once the job has been given up
    moves = (e for e in at.world.reader.events() if e["kind"] == "moved" and e["time"] > began)
    is_hit = bool(said) and b"Reason=TimeLimit" in said
    is_hit &= all(move["driver"] != at.driver for move in moves)
    yield Effect([job] * is_hit, [at.driver] * is_hit, True, readable=True, since=since)


def intrude(at: Target) -> Iterator[Effect]:
    """Another user of the cluster and its store does their worst."""
    world = at.world
    assert isinstance(world, Slurm)
    pids = [worker.pid for name in world.drivers for worker in world.workers(name)]
    pids += (driver.pid for driver in world.drivers.values())
    private = [world.folder / "secret", world.folder / "credentials"]
    private += (disk.link / "records" for disk in world.disks)
    inside = world.inside(at.machine), world.address(at.machine)
    intruder.send(world.folder, world.store_words[0], pids, private, *inside)
    yield Effect(pids, harmless=True)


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
    *(interrupt, interrupt, signal_driver, signal_workers),
    *(suspect_falsely, wake_beside_replacement, kill_saver, kill_replacements_agent),
]
ON_OWN_DISKS: list[Harm] = [
    *(empty_disk, old_disk, old_disk, fill_disk, pause_disk_server),
    *(corrupt_chunks, corrupt_records, swap_chunks, corrupt_manifests, lose_manifests),
]
ON_A_BUCKET: list[Harm] = [pause_bucket, cut_bucket]
ON_A_CLUSTER: list[Harm] = [cut_pair, cut_drivers, kill_daemon, kill_daemon, damage_link]
WITH_SPARES: list[Harm] = [sicken_machine, give_notice] * 2
ELASTIC: list[Harm] = [kill_machine, give_notice, slow_machine] * 3
ON_SLURM: list[Harm] = [time_out, intrude]
ON_SPILL: list[Harm] = [fill_spill, damage_spill] * 3
ON_A_SPILL_THAT_FREEZES: list[Harm] = [slow_spill, hang_spill] * 3
# These harm no disk, so one may fall while another fault is in force, or is being recovered from.
ON_TOP: list[Harm] = [kill_worker, kill_worker, pause_worker, kill_driver, pause_driver, interrupt]
