"""One fault: it notes when and what it struck, and then sees the store repaired.

    python -m tests.chaos.real.strike FOLDER NAME --cluster HEADS --data /scratch/skerry kill_worker

Under Slurm, give `--store disks://...` in place of `--cluster`, and run it with the store's secret.
Most harms strike the machine that this is run on. Those in `OUTSIDE` are for you to cause, with a
switch or a firewall. Announce each at that moment on the drivers' machine, with `--at` and
`--seconds`, and the watchers will say whether it came. While a machine's power is off, `roll_back`
or `wipe` its disk, having let it `remember` an older one. After the last fault, `verify`.
"""

import argparse
import contextlib
import random
import shutil
import socket
import subprocess
import time
from pathlib import Path
from types import SimpleNamespace

import psutil

from skerry.io.store.standalone import PORT
from tests.chaos import harms, lane
from tests.chaos.checker import PATIENCE
from tests.chaos.record import Writer
from tests.chaos.worlds import Cluster, Slurm, runs, until
from tests.support.clusters import family, wait_for
from tests.support.processes import is_alive

HERE = (
    *("kill_worker", "pause_worker", "slow_machine", "kill_daemon"),
    *("corrupt_chunks", "corrupt_records", "swap_chunks", "fill_disk"),
    *("signal_workers", "damage_link"),
)
POWER_CUTS = "power_cut", "old_disk", "empty_disk"
OUTSIDE = *POWER_CUTS, "pause_machine", "cut_off", "cut_one_way", "lose_packets"
_DEADLINE = 15.0
_STARTED = 1.5  # seconds, after which a worker's driver has most likely been told of it


class ThisMachine(Cluster):
    """As much of a `World` as the harms in `HERE` use. It is machine 0, and its peers follow."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.data, self.is_slurm = options.data, bool(options.store)
        self.disks = [SimpleNamespace(link=self.data, mount=self.data.parent)]
        self._hosts = [(socket.gethostbyname(x), ()) for x in ("localhost", *options.at)]
        self.machines, self.daemons = (
            len(self._hosts),
            (Slurm if self.is_slurm else Cluster).daemons,
        )

    def processes(self, machine: int) -> list[psutil.Process]:
        if self.is_slurm:  # whose steps leave their parents
            daemons = (p for p in psutil.process_iter() if any(runs(p, x) for x in self.daemons))
            return list({process for daemon in daemons for process in family(daemon)})
        nodes = (p for p in psutil.process_iter() if runs(p, "skerry node"))
        return next((family(node) for node in nodes if runs(node, str(self.data))), [])

    def workers(self, driver: str) -> list[psutil.Process]:
        give_up = time.monotonic() + 5
        while not (found := list(filter(_is_worker, self.processes(0)))):
            if time.monotonic() > give_up:
                break
            time.sleep(0.2)
        return found


def _is_worker(process: psutil.Process) -> bool:
    """A host's children are its workers, which listen, and its compiler, which does not."""
    with contextlib.suppress(psutil.Error):
        return (
            all(p and runs(p, "skerry.cluster.agent") for p in (process, process.parent()))
            and any(link.status == psutil.CONN_LISTEN for link in process.net_connections("tcp"))
            and time.time() - process.create_time() > _STARTED
            and is_alive(process.pid)
        )
    return False


def change_disk(options: argparse.Namespace, write: Writer) -> None:
    data, old = options.data, options.data.with_name(f"{options.data.name}.old")
    if options.harm == "remember":
        shutil.rmtree(old, ignore_errors=True)
        subprocess.run(["cp", "-a", data, old], capture_output=True)  # files may go meanwhile
        return
    before = {path.relative_to(data) for path in data.rglob("*")}
    shutil.rmtree(data)
    if options.harm == "roll_back":
        old.rename(data)
    after = {path.relative_to(data) for path in data.rglob("*")}
    write("disk_changed", witness=options.name, gone=len(before - after), kept=len(after))


def strike(options: argparse.Namespace, write: Writer) -> None:
    number, repair = time.time_ns(), options.harm != "lose_packets"
    facts = {"fault": number, "harm": options.harm, "target": None, "beyond": False}
    if options.harm in OUTSIDE:
        write("fault", machines=options.at, seconds=options.seconds, **facts)
        time.sleep(options.seconds + 1)
    else:
        here = ThisMachine(options)
        if "_worker" in options.harm:
            here.workers("")  # any wait for one comes before the fault
        write("fault", machines=[options.name], **facts)
        target = harms.Target(here, 0, "", _DEADLINE, random.Random())
        with contextlib.contextmanager(getattr(harms, options.harm))(target) as effect:
            write("struck", fault=number, **effect.for_the_record())
            lasts = 2 * _DEADLINE if options.harm == "pause_worker" else effect.seconds
            time.sleep(max(lasts, options.seconds))
        repair = effect.repair
    if repair:
        if options.store:
            until(lambda: _all_serve(options.store), PATIENCE, pause=0.5)
        else:
            wait_for(options.cluster, lambda s: sum(not m.silent for m in s.machines) >= options.of)
        if not lane.repair(_store_words(options)):
            write("stuck", waiting_for="the store to be repaired")
    write("undone", fault=number)


def verify(options: argparse.Namespace, write: Writer) -> None:
    write("verified", **lane.verify(_store_words(options)))


def _store_words(options: argparse.Namespace) -> list[str]:
    return [options.store] if options.store else ["--cluster", options.cluster]


def _all_serve(store: str) -> bool:
    with contextlib.suppress(OSError):
        for disk in store.removeprefix("disks://").split(","):
            socket.create_connection((disk.rpartition("=")[2], PORT), 1).close()
        return True
    return False


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    add, changes = parser.add_argument, ("remember", "roll_back", "wipe")
    add("folder", type=Path, help="for the record; not on a disk that is harmed")
    add("name", help="this machine's, as its node has it")
    add("harm", choices=(*HERE, *OUTSIDE, *changes, "verify"))
    either = parser.add_mutually_exclusive_group(required=True).add_argument
    either("--cluster", help="as for sk.Mesh")
    either("--store", help="under Slurm: disks://, and every machine")
    add("--data", type=Path, required=True, help="the node's. fill_disk fills its file system")
    add("--of", type=int, default=1, help="the cluster's machines, all back before a repair")
    add("--at", nargs="+", default=(), help="where an outside fault is aimed, or a link leads")
    add("--seconds", type=float, default=0, help="that it lasts")
    add("--when", type=float, default=0, help="the Unix time at which to strike; by default now")
    options = parser.parse_args()
    time.sleep(max(0, options.when - time.time()))
    write = Writer(options.folder / f"strike-{options.name}.jsonl")
    actions = dict.fromkeys(changes, change_disk) | {"verify": verify}
    actions.get(options.harm, strike)(options, write)
