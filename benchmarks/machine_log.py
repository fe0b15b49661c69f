"""Log what this machine's processors, network and disks do, until it is stopped.

    python benchmarks/machine_log.py /scratch/machine.log

Run one on each machine of `full_size.py --machine-log`. It needs only the standard library, and
takes about a thousandth of a core.
"""

import os
import sys
import time
from array import array
from pathlib import Path

PROCESSOR = "user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"  # seconds
COLUMNS = "time", *PROCESSOR, "received", "sent", "read", "written"  # the last four are bytes
_EVERY = 0.2
_SECTOR = 512


def _rows(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def sample(disks: set[str]) -> list[float]:
    """Return the running totals of `COLUMNS`. A tunnel's bytes are on two interfaces, so the
    busiest one stands for the network."""
    ticks = _rows("/proc/stat")[0][1 : 1 + len(PROCESSOR)]
    links = [x for x in _rows("/proc/net/dev")[2:] if x[0] != "lo"]
    drives = [x for x in _rows("/proc/diskstats") if x[2] in disks]
    return [
        time.time(),
        *(int(count) / os.sysconf("SC_CLK_TCK") for count in ticks),
        *(max((int(x[k]) for x in links), default=0) for k in (1, 9)),
        *(_SECTOR * sum(int(x[k]) for x in drives) for k in (5, 9)),
    ]


def main(path: str) -> None:
    disks = {x.name for x in Path("/sys/block").iterdir() if (x / "device").exists()}
    with open(path, "wb", buffering=0) as file:
        while True:
            file.write(array("d", sample(disks)))
            time.sleep(_EVERY)


if __name__ == "__main__":
    main(sys.argv[1])
