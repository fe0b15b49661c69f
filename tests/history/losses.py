"""Faults that are aimed at one path of recovery each. Each is given the nemesis first.

A fault's `spares` lists the drivers whose meshes must keep their workers, by its `promise`.
"""

import contextlib
import itertools
import random
import re
import signal
import subprocess
import time
from pathlib import Path

import psutil

from tests.history.world import DRIVERS, LONG, NODES_WANTED, family, is_alive, send, until


def lose_rack(nemesis, k, rng):
    """That counts as one loss, so nothing may be refused. Its disks may come back empty."""
    world, way = nemesis.world, rng.choice(["off", "off", "emptied", "emptied", "paused", "cut"])
    rack = next(x for x in world.racks if k in x)
    own = [world.addresses[x] for x in rack]
    rest = [x for x in (*world.addresses, DRIVERS) if x not in own]
    with nemesis.fault("lose_rack", touches_store=True, way=way, machines=rack):
        with contextlib.ExitStack() as back:
            if way == "paused":
                processes = [p for x in rack for p in world.processes(x)[2:]]
                back.enter_context(stopped(nemesis, processes))
            else:
                world.drop(own, rest)
                world.drop(rest, own)
                for x in rack if way != "cut" else ():
                    world.power_off(x)
                    back.callback(world.power_on, x)
                    if way == "emptied":
                        world.swap(x, "empty")
                back.callback(world.heal)
            audit = {"names": sorted(nemesis.names), "without": "a rack"}
            nemesis.probe(audit=audit, is_spared=True)
            time.sleep(rng.choice([0, 10]))
        nemesis.wait_until_whole()
        if way == "emptied":
            nemesis.repair(by_itself=rng.random() < 0.5)


def lose_two(nemesis, _, rng):
    """They share a file of a new save with three copies. Every such save must load meanwhile."""
    world, name = nemesis.world, f"thrice/{rng.randrange(10**6)}"
    earlier = {key for key, _ in world.holders()}
    nemesis.probe(probe=[], saves=[name], is_spared=True)
    new = [x for (key, _), x in sorted(world.holders().items()) if key not in earlier and x[1:]]
    pair = rng.sample(rng.choice(new or [range(world.machines)]), 2)
    with nemesis.fault("lose_two", touches_store=True, is_many=True, machines=pair):
        for k in pair:
            world.power_off(k)
        names = [x for x in sorted(nemesis.names) if x.startswith(world.thrice)]
        nemesis.probe(audit={"names": names, "without": "two machines"}, is_spared=True)
        for k in pair:
            world.power_on(k)
        nemesis.wait_until_whole()


def lose_head(nemesis, _, rng):
    world, way = nemesis.world, rng.choice(["kill", "power_cut", "pause", "cut"])
    dooms = nemesis.meshes_on(k := world.head())
    spares = [x for x in list(nemesis.workers) if x not in dooms and nemesis.live_workers(x)]
    fields = {"machine": world.name(k), "dooms": dooms, "spares": spares, "promise": "P139"}
    with nemesis.fault(way, path="lost head", touches_store=True, may_fail=True, **fields):
        nemesis.strike(way, k, LONG, way in ("kill", "power_cut"), rng)
        nemesis.wait_until_whole()


def lose_dask_worker(nemesis, k, rng):
    """It is killed alone or with all that it has started, told to stop, or paused with them."""
    world, way = nemesis.world, rng.choice(["kill", "kill_all", "terminate", "pause"])
    processes = family((daemon := world.daemons[k]).pid)
    struck = [x for own in list(nemesis.workers.values()) for x in own if x[2] in processes]
    fields = {"way": way, "may_fail": True, "struck": bool(struck), "outlived_by": "P248"}
    fields |= {"dooms": sorted({x[0] for x in struck}), "machine": struck and struck[0][1][0]}
    with nemesis.fault("lose_dask_worker", seconds=LONG * (way == "pause"), **fields):
        if way == "pause":
            with stopped(nemesis, processes):
                time.sleep(LONG)
        else:
            number = signal.SIGTERM if way == "terminate" else signal.SIGKILL
            send(processes[: None if way == "kill_all" else 1], number)
            until(lambda: daemon.poll() is not None, LONG)
            time.sleep(rng.choice([0, 8]))
        if daemon.poll() is not None:
            world.power_on(k)
        nemesis.wait_until_whole()


def give_notice(nemesis, _, worker, **fields):
    """A node that has workers gets SIGTERM, as a spot machine does."""
    world, k = nemesis.world, int(worker[0][1])
    first = world.processes(k)[1]  # It ends with its child, the node.
    node = min(first.children(), key=psutil.Process.create_time)
    with nemesis.fault("give_notice", machine=worker[0], may_fail=True, outlived_by="P240"):
        began = time.monotonic()
        node.terminate()
        until(lambda: not is_alive(node), world.grace + LONG)
        nemesis.record.add("left", seconds=time.monotonic() - began, grace=world.grace)
        with nemesis.switched_off(k):
            time.sleep(3)
    (world.folder / NODES_WANTED).unlink()


def lose_nodes(nemesis, _, who, seed, **fields):
    """Two nodes that have workers of this mesh are killed together."""
    world, used = nemesis.world, sorted({int(x[1][0][1]) for x in nemesis.live_workers(who)})
    pair = random.Random(seed).sample(used, min(2, len(used)))
    with contextlib.ExitStack() as back:
        for k in pair:
            back.enter_context(nemesis.loss_of(k, "lose_nodes", outlived_by="P242"))
        send([world.processes(k)[1] for k in pair], signal.SIGKILL)
        for k in pair:
            world.power_off(k)
        until(lambda: len(nemesis.live_workers(who)) == 6, 2 * LONG)
        for k in pair:
            world.power_on(k)
        nemesis.wait_until_whole()
    (world.folder / NODES_WANTED).unlink()


@contextlib.contextmanager
def stopped(nemesis, processes):
    nemesis.paused.update(processes)
    send(processes, signal.SIGSTOP)
    yield
    nemesis.paused.difference_update(processes)
    send(processes, signal.SIGCONT)


def host_of(worker):
    """Its agent, and all that agent's workers."""
    with contextlib.suppress(psutil.NoSuchProcess):
        if "cluster.agent" in " ".join((agent := worker.parent()).cmdline()):
            return family(agent.pid)
    return [worker]


def shares_a_replica(worker):
    with contextlib.suppress(OSError):
        mapped = Path(f"/proc/{worker.pid}/maps").read_text()
        return re.search(r" rw-p .*/memfd:skerry-\w{32}", mapped)


def kill_sharer(nemesis, victim, **fields):
    is_sharing = until(lambda: shares_a_replica(victim), 2)
    with nemesis.fault("kill_sharer", struck=bool(is_sharing), dooms=[fields["who"]], **fields):
        send([victim], signal.SIGKILL)


def kill_host(nemesis, victim, **fields):
    with nemesis.fault("kill_host", dooms=[fields["who"]], **fields):
        send(host_of(victim), signal.SIGKILL)


def kill_hosts(nemesis, _, who, seed, **fields):
    """Two of a mesh's machines at once, or all."""
    rng = random.Random(seed)
    hosts = {pair[0]: (pair, host_of(x)) for _, pair, x in nemesis.live_workers(who)}
    chosen = rng.sample(sorted(hosts), len(hosts))[: rng.choice([2, 2, None])]
    fields = {"who": who, "dooms": [who], "struck": len(chosen) > 1, "outlived_by": "P242"}
    with contextlib.ExitStack() as faults:
        for name in chosen:
            faults.enter_context(nemesis.fault("kill_hosts", worker=hosts[name][0], **fields))
        send([x for name in chosen for x in hosts[name][1]], signal.SIGKILL)


def kill_saver(nemesis, victim, who, **fields):
    """The others are stopped as a save takes its lease, so it dies with its own part done."""

    def leases():
        with contextlib.suppress(OSError):
            disks = map(nemesis.world.disk, range(nemesis.world.machines))
            return {x for disk in disks for x in disk.glob("leases/*")}
        return set()

    before, host = leases(), host_of(victim)
    others = [x[2] for x in nemesis.live_workers(who) if x[2] not in host]
    give_up = time.monotonic() + 5
    while leases() <= before and time.monotonic() < give_up:
        time.sleep(0.001)
    with nemesis.fault("kill_saver", who=who, dooms=[who], **fields), stopped(nemesis, others):
        time.sleep(1.5)
        send(host, signal.SIGKILL)


def kill_twice(nemesis, victim, who, **fields):
    """The second is a survivor, before or after the replacement has taken over, or that
    replacement."""

    def newcomers():
        return [x for x in nemesis.live_workers(who) if x not in before]

    before, rng = nemesis.live_workers(who), random.Random(fields["seed"])
    kill_host(nemesis, victim, who=who, **fields)
    if (way := rng.choice(["early", "survivor", "successor", "successor"])) == "early":
        time.sleep(rng.uniform(0.05, 0.5))
    else:
        until(newcomers, 20)
    found = newcomers() if way == "successor" else nemesis.live_workers(who)
    for _, pair, second in rng.sample(found, min(1, len(found))):
        with nemesis.fault("kill_again", who=who, worker=pair, dooms=[who], way=way):
            send([second], signal.SIGKILL)


def doze(nemesis, victim, **fields):
    """For long enough to be suspected, and well short of the deadline."""
    rng, spares = random.Random(fields["seed"]), [fields["who"]]
    with (
        nemesis.fault("doze", path="short pause", spares=spares, promise="P131", **fields),
        stopped(nemesis, rng.choice([[victim], host_of(victim)])),
    ):
        time.sleep(rng.uniform(5, 10))


def oversleep(nemesis, victim, who, **fields):
    """Its host wakes once a replacement has its ranks. What would end it wakes a little later."""

    def is_replaced():
        return (listed := nemesis.workers[who]) and victim not in [x[2] for x in listed]

    others = [x for x in nemesis.live_workers(who) if x[2] != victim]
    host, rng, above = host_of(victim), random.Random(fields["seed"]), []
    with contextlib.suppress(psutil.NoSuchProcess):
        above = [host[0].parent()] * (nemesis.world.hosts_workers and host != [victim])
    fields |= {"who": who, "dooms": [who], "machine": fields["worker"][0]}
    with nemesis.fault("oversleep", **fields), stopped(nemesis, above):
        with stopped(nemesis, host):
            until(is_replaced, LONG)
            time.sleep(rng.choice([0, 0.3, 2.5, 8 if above else 1]))
            # A late write shows only if the file has since been given other values.
            until(lambda: not (nemesis.world.folder / f"sleep-on-{who}").exists(), LONG)
            has_survivors = any(x in others for x in nemesis.live_workers(who))
            if is_replaced() and has_survivors and is_alive(victim):
                nemesis.record.add("path", name="woke beside its replacement")
        time.sleep(2)


def dawdle(nemesis, victim, **fields):
    """It gets a tenth of the time, until it is replaced."""
    give_up = time.monotonic() + 25
    is_stolen = nemesis.world.hosts_workers and fields["seed"] % 2
    blame = stolen_time(nemesis.world, int(fields["worker"][0][1])) if is_stolen else None
    with nemesis.fault("dawdle", **fields), blame or contextlib.nullcontext(bool) as tick:
        while is_alive(victim) and time.monotonic() < give_up:
            with stopped(nemesis, [victim]):
                time.sleep(0.09)
            time.sleep(0.01)
            tick()


@contextlib.contextmanager
def stolen_time(world, k):
    """Each call of what it gives has that machine's kernel say that its host took 90% more."""

    def tick():
        file.seek(0)
        file.write(f"cpu  {(n := next(ticks)):9} 0 0 0 0 0 0 {9 * n:9} 0 0\n{rest}".encode())

    rest, ticks = Path("/proc/stat").read_text().partition("\n")[2], itertools.count()
    inside = [("nsenter", "-m", "-p", "-t", str(x.pid)) for x in world.processes(k)[1:2]]
    with open(world.folder / f"stat-{k}", "wb", 0) as file, contextlib.ExitStack() as back:
        tick()
        for words in inside:  # Either fails if the machine has been switched off.
            subprocess.call([*words, "mount", "--bind", file.name, "/proc/stat"])
            back.callback(subprocess.call, [*words, "umount", "--lazy", "/proc/stat"])
        yield tick


OF_MACHINES = {x.__name__: x for x in (lose_rack, lose_two, lose_head, lose_dask_worker)}
WISHES = {x.__name__: x for x in (kill_sharer, kill_host, kill_twice, doze, oversleep, dawdle)}
WISHES |= {x.__name__: x for x in (kill_saver, kill_hosts, give_notice, lose_nodes)}
