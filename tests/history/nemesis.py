"""Faults, in streams: for machines, for drivers and workers, and for analysts. Then the last audit.

Only one machine is out at a time, unless a fault `is_many`. After a disk has lost data, the store
is repaired before the next machine is touched. A fault's record says what it may explain: `dooms`
lists the drivers whose meshes must fail, and `may_fail` says that any mesh may.
"""

import contextlib
import itertools
import os
import random
import re
import shutil
import signal
import threading
import time
import traceback
from collections import defaultdict

import psutil

from tests.history import check, losses, record
from tests.history.world import DRIVERS, LONG, PROGRAMS, family, is_alive, send, until

OVERTIME = 240  # seconds for which faults go on, at most, while some path has not been reached
HUNG = 300  # seconds in one call, after which a driver is killed so that the run can go on
# Each of these has a method of its own.
LONGER_FAULTS = "reboot_all", "blank_first", "replace_voter", "damaged_disk", "full_disk"
LONGER_FAULTS += "pause_writer", "second_store", "lost_manifests"
ANALYSTS = "analyst", "modeller", "tenant", "librarian"  # programs that play episodes
MANIFESTS = "manifests/*/*"


class Nemesis:
    def __init__(self, world, minutes, roles, kinds, paths):
        """If there are any `kinds`, machines meet only those faults, and each in its turn."""
        self.roles, self.kinds, self.paths = roles, itertools.cycle(kinds), paths
        self.world, self.record, self._numbers = world, world.record, itertools.count()
        self.open_calls, self.workers, self.names = {}, {}, set()
        self.minutes, self.ended = minutes, threading.Event()
        self.is_stopping, self.paused, self.spared = False, set(), set()

    def run(self):
        self.in_thread(self.watch)
        self.wait_until_whole()
        for role in self.roles:
            self.world.start_client(role)
        until(lambda: len(self.names) > 2, 120 if "raise" in self.roles else 10)
        streams = [self.in_thread(self.stream, x) for x in (self.harm_machine, self.harm_driver)]
        streams.append(self.in_thread(self.stream, self.harm_analyst, 60))
        self.record.add("wanted", paths=self.paths)
        self.ended.wait(60 * self.minutes)
        for _ in range(OVERTIME // 10):
            if self.paths and any(check.reached(check.History(record.read(self.world.folder)))):
                self.ended.wait(10)
        self.ended.set()
        for stream in streams:
            stream.join()
        self.audit()
        self.record.add("end")

    def in_thread(self, function, *arguments):
        def run():
            try:
                function(*arguments)
            except Exception:
                self.record.add("broken", text=traceback.format_exc())

        (thread := threading.Thread(target=run, daemon=True)).start()
        return thread

    def stream(self, harm, longest_gap=10):
        rng = random.Random(f"{self.world.seed} {harm.__name__}")
        while not self.ended.wait(rng.uniform(1, longest_gap)):
            harm(rng)

    def watch(self):
        """Follows the record, notes when each worker and driver ends, and restarts drivers."""
        world, alive = self.world, []
        for event in self.record.follow():
            if event is None:
                for who, pair, process in list(alive):
                    if not is_alive(process):
                        alive.remove((who, pair, process))
                        self.record.add("gone", who=who, worker=pair)
                for role, (who, process) in list(world.clients.items()):
                    call = self.open_calls.get(who)
                    if call and time.monotonic() - call["t"] > HUNG:
                        self.record.add("fault", kind="kill_hung_driver", who=who, kills=True)
                        process.kill()
                        process.wait()
                    if process.poll() is not None:
                        self.record.add("exit", who=who, status=process.returncode)
                        self.open_calls.pop(who, None)
                        del world.clients[role]
                        if not self.is_stopping and role != "probe":
                            world.start_client(role)
                time.sleep(0.02)
            elif event["event"] == "invoke":
                self.open_calls[event["who"]] = event
                self.names |= {event["name"]} if event["op"] == "save" else set()
            elif event["event"] in ("ok", "error"):
                self.open_calls.pop(event["who"], None)
            elif event["event"] == "wish" and event["kind"] in losses.WISHES:
                self.in_thread(self.aim, event["who"], event["kind"], event["seed"])
            elif event["event"] == "wish":
                self.grant(event["who"], event["kind"])
            elif event["event"] == "workers":
                found = [(event["who"], x, world.worker(*x)) for x in event["workers"]]
                self.workers[event["who"]] = found = [x for x in found if x[2]]
                self.record.add("seen", who=event["who"], workers=[x[1] for x in found])
                alive += [x for x in found if x not in alive]

    def live_workers(self, who):
        workers = [x for x in self.workers.get(who, ()) if is_alive(x[2])]
        return [x for x in workers if x[2] not in self.paused]

    def grant(self, who, kind):
        """A driver has reached the moment at which it wants to lose a worker."""
        for _, pair, worker in self.live_workers(who)[:1]:
            with self.fault(kind, who=who, worker=pair, dooms=[who], is_wished=True):
                send([worker], signal.SIGKILL if kind == "kill_worker" else signal.SIGTERM)

    def aim(self, who, kind, seed):
        if workers := self.live_workers(who):
            _, pair, victim = workers[seed % len(workers)]
            losses.WISHES[kind](self, victim, who=who, worker=pair, seed=seed)

    @contextlib.contextmanager
    def fault(self, kind, **fields):
        number = next(self._numbers)
        self.record.add("fault", kind=kind, number=number, **fields)
        yield
        self.record.add("healed", number=number)

    def wake(self, processes):
        """But for the workers that the other stream is keeping paused."""
        send(set(processes) - self.paused, signal.SIGCONT)

    def meshes_on(self, k):
        own = self.world.name(k)
        pairs = (x for found in list(self.workers.values()) for x in found)
        return sorted({who for who, (name, _), x in pairs if name == own and is_alive(x)})

    def wait_until_whole(self):
        began = time.monotonic()
        while not (is_whole := self.world.is_whole()) and time.monotonic() < began + 180:
            time.sleep(1)
        self.record.add("whole", is_whole=is_whole and self.world.has_its_votes_back())

    def repair(self, by_itself=False, forget=None):
        """A save that was under way may have put a copy on the disk that has gone."""
        saves = [x for x in list(self.open_calls.values()) if "save" in x["op"]]
        until(lambda: not any(self.open_calls.get(x["who"]) is x for x in saves), HUNG + 10)
        tool, give_up = "ls" if by_itself else "repair", time.monotonic() + 180
        words = [f"--forget={forget}"] if forget else []
        while not (is_whole := self.world.tool(tool, *words)) and time.monotonic() < give_up:
            time.sleep(2)
        self.record.add("repaired", is_whole=is_whole, tool=tool)
        if not is_whole:  # another fault would be a second one
            self.ended.set()

    def harm_machine(self, rng):
        world = self.world
        if not world.machines:
            return
        k, seconds = rng.randrange(world.machines), rng.choice([3, 6, 14, 19, LONG, LONG])
        kinds = ["snapshot", "empty_disk", "old_disk", "old_disk", "damaged_disk", "full_disk"]
        kinds += ["damaged_disk", "lost_manifests"]
        if world.has_network:
            kinds += ["kill", "power_cut", "pause", "freeze", "cut", "cut_in", "cut_out"]
            kinds += ["cut_pair", "cut_from_drivers", "split", "reboot_all", "replace_voter"]
        if world.hosts_workers:
            kinds += ["kill_process", "pause_process", "pause_writer"] * 2 + ["blank_first"]
        if (kind := next(self.kinds, "any")) == "any":
            kind = rng.choice(kinds)
        if kind == "rest" or kind not in (*kinds, *world.faults):
            return
        if kind in losses.OF_MACHINES:
            return losses.OF_MACHINES[kind](self, k, rng)
        has_snapshot = (world.folder / f"snapshot-{k}").exists()
        if kind == "snapshot" or (kind == "old_disk" and not has_snapshot):
            return [world.snapshot(x) for x in range(world.machines)]
        if kind in LONGER_FAULTS:
            return getattr(self, kind)(k, rng)
        if kind.endswith("_process"):
            return self.harm_process(kind, k, seconds, rng)
        kills = kind in ("kill", "power_cut", "empty_disk", "old_disk")
        is_sure = kills or (seconds == LONG and kind not in ("cut_pair", "split"))
        fields = {"machine": world.name(k), "seconds": seconds, "touches_store": True}
        fields["is_many"] = kind == "split"
        fields["may_fail"] = world.hosts_workers and (kills or seconds > 10)
        fields["dooms"] = self.meshes_on(k) if is_sure else []
        with self.fault(kind, **fields):
            if world.has_network:
                self.strike(kind, k, seconds, kills, rng)
                self.wait_until_whole()
            else:
                world.swap(k, kind.removesuffix("_disk"))
            if kind.endswith("_disk"):
                self.repair(by_itself=rng.random() < 0.5)

    def harm_process(self, kind, k, seconds, rng):
        """Any one that a node has started: Ray's, the disk's server, a pilot, an agent..."""
        by_kind = {}
        for process in set(self.world.processes(k)[3:]) - self.paused:
            with contextlib.suppress(psutil.NoSuchProcess):
                words = re.findall(r"skerry\.[\w.]+|ray::\w+", " ".join(process.cmdline()[:5]))
                by_kind.setdefault(words[-1] if words else process.name(), []).append(process)
        if not by_kind:
            return
        victim = rng.choice(by_kind[what := rng.choice(sorted(by_kind))])
        fields = {
            "machine": self.world.name(k),
            "process": what,
            "seconds": seconds,
            "touches_store": True,
        }
        with self.fault(kind, may_fail=kind == "kill_process" or seconds > 10, **fields):
            send([victim], signal.SIGKILL if kind == "kill_process" else signal.SIGSTOP)
            time.sleep(seconds)
            self.wake([victim])
            self.wait_until_whole()

    def reboot_all(self, k, rng):
        """Machine `k` is the first to come back, and may have lost its disk."""
        world, is_emptied = self.world, rng.random() < 0.5
        dooms = sorted({who for x in range(world.machines) for who in self.meshes_on(x)})
        fields = {
            "machine": world.name(k),
            "is_emptied": is_emptied,
            "is_many": True,
            "dooms": dooms,
        }
        with self.fault("reboot_all", touches_store=True, may_fail=world.hosts_workers, **fields):
            for x in range(world.machines):
                world.power_off(x)
            if is_emptied:
                world.swap(k, "empty")
            for x in sorted(range(world.machines), key=lambda x: (x != k, rng.random())):
                world.power_on(x)
                time.sleep(rng.choice([0, 8, 25]) if x == k else rng.choice([0, 6]))
            self.wait_until_whole()
            if is_emptied:
                self.repair()

    def loss_of(self, k, kind, **fields):
        """A fault that ends all of one machine's processes."""
        world = self.world
        fields |= {"machine": world.name(k), "touches_store": True, "dooms": self.meshes_on(k)}
        return self.fault(kind, may_fail=world.hosts_workers, **fields)

    @contextlib.contextmanager
    def switched_off(self, k):
        if self.world.has_network:
            self.world.power_off(k)
        yield
        if self.world.has_network:
            self.world.power_on(k)
            self.wait_until_whole()

    def blank_first(self, _, rng):
        """All are switched off. The head, with a new disk, and an added machine start first."""
        world, added = self.world, self.world.machines
        dooms = sorted({who for x in range(world.machines) for who in self.meshes_on(x)})
        with self.fault(
            "blank_first", touches_store=True, may_fail=True, is_many=True, dooms=dooms
        ):
            for x in range(world.machines):
                world.power_off(x)
            world.swap(0, "empty")
            world.rename(added)
            shutil.rmtree(world.disk(added), ignore_errors=True)
            world.power_on(0)
            world.power_on(added)
            until(world.is_whole, 60)
            self.probe(probe=sorted(self.names)[:2])
            for x in rng.sample(range(1, world.machines), world.machines - 1):
                world.power_on(x)
            self.wait_until_whole()
            self.repair()
        self.retire(added)

    def probe(self, is_spared=False, **settings):
        """One that is spared meets no fault of its own, and is waited for until it has ended."""
        self.spared = {"probe"} if is_spared else set()
        self.world.start_client("probe", **settings)
        until(lambda: "probe" not in self.world.clients, 2 * HUNG if is_spared else 90)

    def retire(self, k):
        if not self.ended.is_set():
            with self.loss_of(k, "retire"):
                self.world.power_off(k)
                self.wait_until_whole()
                self.repair(forget=self.world.name(k))

    def second_store(self, _, rng):
        """As `blank_first`, but the two include the only head, and so might pass for a new cluster.

        Saves are tried before and while they are alone. The old machines then come back, and one
        machine may lose its power just then. Every save that returned must load.
        """
        world, added, number = self.world, self.world.machines, next(self._numbers)
        old, both, new = names = [f"apart/{number}-{x}" for x in ("old", "both", "new")]
        self.probe(probe=[], saves=[old, both], is_spared=True)
        dooms = sorted({who for x in range(world.machines) for who in self.meshes_on(x)})
        fields = {"touches_store": True, "may_fail": True, "is_many": True}
        with self.fault("second_store", dooms=dooms, **fields):
            for x in range(world.machines):
                world.power_off(x)
            world.swap(0, "empty")
            world.rename(added)
            shutil.rmtree(world.disk(added), ignore_errors=True)
            with self.fault("apart"):
                began = time.monotonic()
                world.power_on(0)
                world.power_on(added)
                until(world.is_whole, 60)
                self.probe(probe=[old], saves=[both, new], is_spared=True)
                self.record.add("alone", began=began)
                for x in range(1, world.machines):
                    world.power_on(x)
                    time.sleep(rng.choice([0, 0, 8]))
                self.wait_until_whole()
            if rng.random() < 0.5:
                time.sleep(rng.random() * rng.choice([0.1, 1]))
                with self.loss_of(k := rng.randrange(added + 1), "kill"), self.switched_off(k):
                    pass
            self.repair()
        self.probe(audit={"names": names, "without": "nothing"}, is_spared=True)
        self.record.add("rejoined", names=names)
        self.retire(added)

    def replace_voter(self, k, _):
        """A machine is lost for good, and one of another name is added.

        The old one is forgotten only if the tools are not content without that.
        """
        world, old = self.world, self.world.name(k)
        # Servers are given their new list by a restart, which makes a second machine absent.
        restarted = [] if world.hosts_workers else [x for x in range(world.machines) if x != k]
        with self.loss_of(k, "replace_voter", is_many=bool(restarted)):
            with self.switched_off(k):
                world.swap(k, "empty")
                world.rename(k)
            for x in restarted:
                with self.switched_off(x):
                    pass
            is_content = until(lambda: world.tool("repair") and world.tool("verify"), 25)
            self.repair(forget=None if is_content else old)
            # Their addresses for the store name the old machine.
            for who, driver in list(world.clients.values()) if restarted else ():
                until(lambda who=who: who in self.open_calls or who in self.workers, 60)
                driver.terminate()  # By its first call, it has its handler for this.

    def damaged_disk(self, k, rng):
        """A bit is flipped in each of its records, its chunks or its manifests."""
        pattern = rng.choice(["records/*", "versions/*/*/c*", MANIFESTS])
        self.spoil_files("damaged_disk", self.world.damage, k, pattern, rng)

    def lost_manifests(self, k, rng):
        self.spoil_files("lost_manifests", self.world.delete, k, MANIFESTS, rng)

    def spoil_files(self, kind, spoil, k, pattern, rng):
        def left():
            return sum(contents(path) == data for path, data in damaged.items())

        world = self.world
        with self.fault(kind, machine=world.name(k), touches_store=True, files=pattern):
            saves = committed(disks := world.disk(k).parent)  # A lease may outlast its commit.
            damaged = spoil(k, pattern)
            staged_writes = {x.name for x in disks.glob("*/leases/*")} - saves
            damaged = {
                path: x for path, x in damaged.items() if staged_writes.isdisjoint(path.parts)
            }
            time.sleep(rng.choice([0, 5]))
            is_whole = world.tool("verify")
            self.record.add("verified", is_whole=is_whole, damaged=len(damaged), left=left())
            self.repair()

    def full_disk(self, k, rng):
        """Something else fills it, with its data still there or just after it was replaced."""
        world, keeps_data = self.world, rng.random() < 0.5
        with self.loss_of(k, "small_disk"), self.switched_off(k):
            world.mount_small_disk(k, keeps_data)
        with self.fault("full_disk", machine=world.name(k), touches_store=True):
            for _ in range(100):
                world.fill(k)
                time.sleep(0.25)
        with self.loss_of(k, "empty_disk"):
            with self.switched_off(k):
                world.unmount_small_disk(k)
            self.repair()

    def pause_writer(self, *_):
        """A machine is paused while its worker writes a file, until that has been written again."""

        def bait():
            return next((x for x in list(self.open_calls.values()) if x.get("is_bait")), None)

        world = self.world
        # These files are how the two sides tell each other how far they have got.
        wanted, now, asleep = (
            world.folder / x for x in ("pause-wanted", "pause-now", "wake-wanted")
        )
        for path in now, asleep:
            path.unlink(missing_ok=True)
        wanted.touch()
        call = until(bait, 90 if any("analyst" in role for role in self.roles) else 0)
        wanted.unlink(missing_ok=True)
        if not call or not (workers := self.live_workers(call["who"])):
            return
        _, (machine, _), worker = workers[-1]
        k = int(machine[1])
        processes = [worker, *world.processes(k)[:1:-1]]
        until(lambda: now.exists() or not bait(), 30)
        fields = {"machine": machine, "dooms": self.meshes_on(k), "struck": bool(bait())}
        with self.fault("pause_writer", touches_store=True, may_fail=True, **fields):
            send(processes, signal.SIGSTOP)
            send(world.processes(k)[2:], signal.SIGSTOP)
            time.sleep(LONG)
            until(asleep.exists, 60)
            self.wake([worker])  # Any of a machine's processes may be the first to get a core.
            time.sleep(0.5)
            self.wake(world.processes(k))
            asleep.unlink(missing_ok=True)
            self.wait_until_whole()

    def strike(self, kind, k, seconds, kills, rng):
        world = self.world
        own, rest = [world.addresses[k]], [x for x in world.addresses if x != world.addresses[k]]
        if kind == "split":  # the drivers reach both halves
            own.append(rest.pop(rng.randrange(len(rest))))
        others = {"cut_pair": [rng.choice(rest)], "cut_from_drivers": [DRIVERS], "split": rest}
        others = others.get(kind, [*rest, DRIVERS])
        if kind not in ("kill", "pause", "cut_in", "old_disk"):
            world.drop(own, others)
        if kind not in ("kill", "pause", "cut_out", "old_disk"):
            world.drop(others, own)
        if kills:
            world.power_off(k)
        elif kind in ("pause", "freeze"):
            for _ in range(2):  # the second time for those that were just being forked
                send(world.processes(k)[2:], signal.SIGSTOP)
        time.sleep(seconds)
        self.wake(world.processes(k))
        if kind.endswith("_disk"):
            world.swap(k, kind.removesuffix("_disk"))
        world.heal()
        if kills:
            world.power_on(k)

    def harm_analyst(self, rng):
        """Less often, as its episodes are long, and bring faults of their own."""
        self.harm_driver(rng, is_analyst=True)

    def harm_driver(self, rng, is_analyst=False):
        kinds = {"ctrl_c": 6, "kill_driver": 2, "kill_driver_and_helpers": 1, "suspend_driver": 1}
        kinds |= {"kill_worker": 4, "pause_worker": 3, "repair": 2, "verify": 2}
        kind = rng.choices(list(kinds), list(kinds.values()))[0]
        if kind in ("repair", "verify"):
            return self.in_thread(self.world.tool, kind).join(5)
        clients = [
            x
            for role, x in list(self.world.clients.items())
            if (PROGRAMS.get(role) in ANALYSTS) == is_analyst
            if role not in (*self.spared, "borrower")
        ]
        if not clients:
            return
        who, driver = rng.choice(clients)
        # Most faults wait for a save, or for a request that is slow to plan.
        ops = rng.choice([["save"], ["save"], ["zarr", "chain"], ["load", "recover", "open"], []])
        if "driver" in kind:
            ops = rng.choice([["save"], ["save"], ["zarr"]])
        ops = ["write"] if is_analyst and ops else ops
        until(lambda: self.open_calls.get(who, {}).get("op") in ops or not ops, 8)
        time.sleep(rng.random() * rng.choice([0.05, 0.3, 1]))
        fields = {"who": who, "during": self.open_calls.get(who, {}).get("op")}
        workers = self.live_workers(who)
        if driver.poll() is not None or who not in self.workers:
            return
        if kind == "ctrl_c":
            with self.fault(kind, struck=bool(fields["during"]), **fields):
                os.killpg(driver.pid, signal.SIGINT)  # as a terminal does
        elif kind.startswith("kill_driver"):
            with self.fault(kind, kills=True, **fields):
                send(family(driver.pid)[: None if "helpers" in kind else 1], signal.SIGKILL)
        elif kind == "suspend_driver":
            with self.fault(kind, suspends=True, **fields):
                os.killpg(driver.pid, signal.SIGSTOP)
                time.sleep(6)
                self.world.tool("repair")  # which takes its save for abandoned
                with contextlib.suppress(ProcessLookupError):  # Another fault may have killed it.
                    os.killpg(driver.pid, signal.SIGCONT)
        elif workers:
            _, pair, worker = rng.choice(workers)
            seconds = 0 if kind == "kill_worker" else rng.choice([3, 8, LONG])
            dooms = [who] if seconds in (0, LONG) else []

            def pause():
                with self.fault(kind, seconds=seconds, worker=pair, dooms=dooms, **fields):
                    self.paused.add(worker)
                    send([worker], signal.SIGSTOP if seconds else signal.SIGKILL)
                    until(lambda: not is_alive(worker), seconds)
                    self.paused.discard(worker)
                    send([worker], signal.SIGCONT)

            self.in_thread(pause).join(9)

    def audit(self):
        """With the drivers gone, loads every name, and again without each machine or rack."""
        world, self.is_stopping = self.world, True
        until(lambda: len(self.workers) >= len(world.clients), 5)
        time.sleep(5)
        for _, process in list(world.clients.values()):
            process.terminate()
        until(lambda: not world.clients, HUNG + 30)
        world.prepare_for_audit()
        self.wait_until_whole()
        units = world.racks or [[k] for k in range(world.machines) if world.has_disks]
        self.record.add("audit", machines=len(units))
        world.tool("verify", is_final=True)
        for k, unit in (None, []), *enumerate(units):
            fields = {
                "touches_store": True,
                "may_fail": world.hosts_workers,
                "machine": world.name(k),
            }
            with contextlib.nullcontext() if k is None else self.fault("audit_loss", **fields):
                for x in unit:
                    world.power_off(x) if world.has_network else world.swap(x, "empty")
                world.start_client("audit", audit={"names": sorted(self.names), "without": k})
                until(lambda: not world.clients, 2 * HUNG)
                for x in unit:
                    world.power_on(x) if world.has_network else self.repair()
                if unit:
                    self.wait_until_whole()


def committed(disks):
    """The folders' names of the versions that every disk with an entry for their name agrees on."""
    stamps = defaultdict(set)
    for path in disks.glob("*/records/*"):
        found = re.search(rb'"version": ?"([\w-]+)"', contents(path) or b"")
        stamps[path.name].add(found and found[1].decode())
    return {f"{key}-{x.pop()}" for key, x in stamps.items() if len(x) == 1 and None not in x}


def contents(path):
    with contextlib.suppress(OSError):
        return path.read_bytes()
