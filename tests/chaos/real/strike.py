"""One fault: it notes when and what it struck, and then sees the store repaired.

    python -m tests.chaos.real.strike FOLDER NAME --cluster HEADS --data /scratch/skerry kill_worker

Most harms strike the machine that this is run on. Those in `OUTSIDE` are for you to cause, with a
switch or a firewall. Announce each at that moment on the drivers' machine, with `--at` and
`--seconds`, and the watchers will say whether it came. While a machine's power is off, `roll_back`
or `wipe` its disk, having let it `remember` an older one.
"""

import argparse
import contextlib
import random
import shutil
import subprocess
import time
from pathlib import Path
from types import SimpleNamespace

import psutil

from tests.chaos import harms, lane
from tests.chaos.record import Writer
from tests.chaos.worlds import runs
from tests.support.clusters import family, wait_for
from tests.support.processes import is_alive

HERE = (
    *("kill_worker", "pause_worker", "slow_machine", "kill_daemon"),
    *("corrupt_chunks", "corrupt_records", "swap_chunks", "fill_disk"),
)
POWER_CUTS = "power_cut", "old_disk", "empty_disk"
OUTSIDE = *POWER_CUTS, "pause_machine", "cut_off", "cut_one_way", "lose_packets"
_DEADLINE = 15.0
_STARTED = 1.5  # seconds, after which a worker's driver has most likely been told of it


class ThisMachine:
    """As much of a `World` as the harms in `HERE` use."""

    def __init__(self, data: Path) -> None:
        self.data, self.disks = data, [SimpleNamespace(link=data, mount=data.parent)]

    def processes(self, machine: int) -> list[psutil.Process]:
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
        here = ThisMachine(options.data)
        if options.harm.endswith("_worker"):
            here.workers("")  # any wait for one comes before the fault
        write("fault", machines=[options.name], **facts)
        target = harms.Target(here, 0, "", _DEADLINE, random.Random())
        with contextlib.contextmanager(getattr(harms, options.harm))(target) as effect:
            write("struck", fault=number, **effect.for_the_record())
            lasts = 2 * _DEADLINE if options.harm == "pause_worker" else effect.seconds
            time.sleep(max(lasts, options.seconds))
        repair = effect.repair
    if repair:
        wait_for(options.cluster, lambda s: sum(not m.silent for m in s.machines) >= options.of)
        if not lane.repair(["--cluster", options.cluster]):
            write("stuck", waiting_for="the store to be repaired")
    write("undone", fault=number)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    add, changes = parser.add_argument, ("remember", "roll_back", "wipe")
    add("folder", type=Path, help="for the record; not on a disk that is harmed")
    add("name", help="this machine's, as its node has it")
    add("harm", choices=(*HERE, *OUTSIDE, *changes))
    add("--cluster", required=True, help="as for sk.Mesh")
    add("--data", type=Path, required=True, help="the node's. fill_disk fills its file system")
    add("--of", type=int, default=1, help="the cluster's machines, all back before a repair")
    add("--at", nargs="+", help="the machines that a fault from outside is aimed at")
    add("--seconds", type=float, default=0, help="that it lasts")
    options = parser.parse_args()
    write = Writer(options.folder / f"strike-{options.name}.jsonl")
    (change_disk if options.harm in changes else strike)(options, write)
