"""Faults, in two streams: one for machines, one for drivers and workers. Then the last audit.

Only one machine is out at a time, unless a fault `is_many`. After a disk has lost data, the store
is repaired before the next machine is touched. A fault's record says what it may explain: `dooms`
lists the drivers whose meshes must fail, and `may_fail` says that any mesh may.
"""

import contextlib
import itertools
import os
import random
import re
import signal
import threading
import time
import traceback

import psutil

from tests.history.world import DRIVERS, ROLES, family, send, until

LONG = 36  # seconds: long enough to see whether the error comes within 30
HUNG = 300  # seconds in one call, after which a driver is killed so that the run can go on


class Nemesis:
    def __init__(self, world, minutes):
        self.world, self.record, self._numbers = world, world.record, itertools.count()
        self.open_calls, self.workers, self.names = {}, {}, set()
        self.minutes, self.ended = minutes, threading.Event()
        self.is_stopping, self.paused = False, set()

    def run(self):
        self.in_thread(self.watch)
        self.wait_until_whole()
        for role in ROLES:
            self.world.start_client(role)
        until(lambda: len(self.names) > 2, 120)
        streams = [self.in_thread(self.stream, x) for x in (self.harm_machine, self.harm_driver)]
        self.ended.wait(60 * self.minutes)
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

    def stream(self, harm):
        rng = random.Random(f"{self.world.seed} {harm.__name__}")
        while not self.ended.wait(rng.uniform(1, 10)):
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
                        if not self.is_stopping:
                            world.start_client(role)
                time.sleep(0.02)
            elif event["event"] == "invoke":
                self.open_calls[event["who"]] = event
                self.names |= {event["name"]} if event["op"] == "save" else set()
            elif event["event"] in ("ok", "error"):
                self.open_calls.pop(event["who"], None)
            elif event["event"] == "workers":
                found = [(event["who"], x, world.worker(*x)) for x in event["workers"]]
                self.workers[event["who"]] = found = [x for x in found if x[2]]
                self.record.add("seen", who=event["who"], workers=[x[1] for x in found])
                alive += found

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
        pairs = (x for found in list(self.workers.values()) for x in found)
        return sorted({who for who, (name, _), x in pairs if name == f"n{k}" and is_alive(x)})

    def wait_until_whole(self):
        began = time.monotonic()
        while not (is_whole := self.world.is_whole()) and time.monotonic() < began + 180:
            time.sleep(1)
        self.record.add("whole", is_whole=is_whole)

    def repair(self, by_itself=False):
        """A save that was under way may have put a copy on the disk that has gone."""
        saves = [x for x in list(self.open_calls.values()) if "save" in x["op"]]
        until(lambda: not any(self.open_calls.get(x["who"]) is x for x in saves), HUNG + 10)
        tool, give_up = "ls" if by_itself else "repair", time.monotonic() + 180
        while not (is_whole := self.world.tool(tool)) and time.monotonic() < give_up:
            time.sleep(2)
        self.record.add("repaired", is_whole=is_whole, tool=tool)
        if not is_whole:  # another fault would be a second one
            self.ended.set()

    def harm_machine(self, rng):
        world = self.world
        if not world.machines:
            return
        k, seconds = rng.randrange(world.machines), rng.choice([3, 6, 14, 19, LONG, LONG])
        kinds = ["snapshot", "empty_disk", "old_disk", "old_disk"]
        if world.has_network:
            kinds += ["kill", "power_cut", "pause", "freeze", "cut", "cut_in", "cut_out"]
            kinds += ["cut_pair", "cut_from_drivers", "split", "reboot_all"]
        if world.hosts_workers:
            kinds += ["kill_process", "pause_process"] * 2
        kind = rng.choice(kinds)
        has_snapshot = (world.folder / f"snapshot-{k}").exists()
        if kind == "snapshot" or (kind == "old_disk" and not has_snapshot):
            return [world.snapshot(x) for x in range(world.machines)]
        if kind == "reboot_all":
            return self.reboot_all(k, rng)
        if kind.endswith("_process"):
            return self.harm_process(kind, k, seconds, rng)
        kills = kind in ("kill", "power_cut", "empty_disk", "old_disk")
        is_sure = kills or (seconds == LONG and kind not in ("cut_pair", "split"))
        fields = {"machine": f"n{k}", "seconds": seconds, "touches_store": True}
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
        fields = {"machine": f"n{k}", "process": what, "seconds": seconds, "touches_store": True}
        with self.fault(kind, may_fail=kind == "kill_process" or seconds > 10, **fields):
            send([victim], signal.SIGKILL if kind == "kill_process" else signal.SIGSTOP)
            time.sleep(seconds)
            self.wake([victim])
            self.wait_until_whole()

    def reboot_all(self, k, rng):
        """Machine `k` is the first to come back, and may have lost its disk."""
        world, is_emptied = self.world, rng.random() < 0.5
        dooms = sorted({who for x in range(world.machines) for who in self.meshes_on(x)})
        fields = {"machine": f"n{k}", "is_emptied": is_emptied, "is_many": True, "dooms": dooms}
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

    def harm_driver(self, rng):
        kinds = {"ctrl_c": 6, "kill_driver": 2, "kill_driver_and_helpers": 1, "suspend_driver": 1}
        kinds |= {"kill_worker": 4, "pause_worker": 3, "repair": 2, "verify": 2}
        kind = rng.choices(list(kinds), list(kinds.values()))[0]
        if kind in ("repair", "verify"):
            return self.in_thread(self.world.tool, kind).join(5)
        if not (clients := list(self.world.clients.values())):
            return
        who, driver = rng.choice(clients)
        # Most faults wait for a save, or for a request that is slow to plan.
        ops = rng.choice([["save"], ["save"], ["zarr", "chain"], ["load", "recover", "open"], []])
        if "driver" in kind:
            ops = rng.choice([["save"], ["save"], ["zarr"]])
        until(lambda: self.open_calls.get(who, {}).get("op") in ops or not ops, 8)
        time.sleep(rng.random() * rng.choice([0.05, 0.3, 1]))
        fields = {"who": who, "during": self.open_calls.get(who, {}).get("op")}
        workers = [x for x in self.workers.get(who, ()) if is_alive(x[2])]
        workers = [x for x in workers if x[2] not in self.paused]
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
        """With the drivers gone, loads every name, and again without each machine in turn."""
        world, self.is_stopping = self.world, True
        until(lambda: len(self.workers) >= len(world.clients), 5)
        time.sleep(5)
        for _, process in list(world.clients.values()):
            process.terminate()
        until(lambda: not world.clients, HUNG + 30)
        self.wait_until_whole()
        self.record.add("audit", machines=world.machines)
        world.tool("verify", is_final=True)
        for k in None, *range(world.machines):
            fields = {"touches_store": True, "may_fail": world.hosts_workers, "machine": f"n{k}"}
            with contextlib.nullcontext() if k is None else self.fault("audit_loss", **fields):
                if k is not None:
                    world.power_off(k) if world.has_network else world.swap(k, "empty")
                world.start_client("audit", audit={"names": sorted(self.names), "without": k})
                until(lambda: not world.clients, 2 * HUNG)
                if k is not None:
                    world.power_on(k) if world.has_network else self.repair()
                    self.wait_until_whole()


def is_alive(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False
