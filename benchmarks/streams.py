"""Trading slabs with a rank's neighbours, on one TCP stream to each and on several, in turns.

    python benchmarks/streams.py [--mb-s RATE_OF_EACH_STREAM] [--cluster HEAD --mesh 4x4]

It prints the MB/s that the slowest rank received, and the median rank's processor seconds a GB.
"""

import argparse
import math
import socket
import time
from collections import defaultdict
from typing import Any

import numpy as np
from main_job import shape_of

import skerry as sk
from skerry.api.calls import operation
from skerry.net import streams
from skerry.plan.steps import Task

_SO_MAX_PACING_RATE = 47


@operation
def trade(mesh: sk.Mesh, count: int, size: int, total: float, rate: float) -> np.ndarray:
    def task(worker: Any, _: object) -> None:
        streams.STREAMS, peers = count, sorted(streams.neighbours(worker.rank, worker.mesh))
        for link in worker.transport._links.values() if rate else ():
            link.sock.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, int(rate))
        sends = [(peer, np.full(size, worker.rank % 251, np.uint8)) for peer in peers]
        receives = [(peer, np.full(size, 255, np.uint8)) for peer in peers]
        began, processor = time.perf_counter(), time.process_time()
        for _ in range(calls := math.ceil(total / size / len(peers))):
            worker.transfer(sends, receives)
        nbytes, processor = calls * size * len(peers), time.process_time() - processor
        worker.reply = nbytes / (time.perf_counter() - began) / 1e6, 1e9 * processor / nbytes
        assert all((got == peer % 251).all() for peer, got in receives)

    return np.array(list(mesh._program.ask(Task(task, replies=True)).values()))


def main(options: argparse.Namespace) -> None:
    found, shape = defaultdict(list), options.mesh
    with sk.Mesh(shape, machines=math.prod(shape), cluster=options.cluster) as mesh:
        trade(mesh, max(options.streams), 2**22, 2**26, 0)  # which opens the streams
        for _ in range(3):
            for key in [(size, count) for size in options.kib for count in options.streams]:
                ranks = trade(mesh, key[1], key[0] * 2**10, options.mb * 1e6, options.mb_s * 1e6)
                found[key].append(f"{ranks[:, 0].min():.0f} ({np.median(ranks[:, 1]):.2f})")
    for (size, count), runs in found.items():
        print(f"{size} KiB on {count}: {', '.join(runs)}")


if __name__ == "__main__":
    add = (parser := argparse.ArgumentParser(description=__doc__.partition("\n")[0])).add_argument
    add("--cluster", help="by default, a stand-in machine for each rank")
    add("--mesh", type=shape_of, default="2x2")
    add("--streams", type=int, nargs="+", default=[1, 2, 4])
    add("--kib", type=int, nargs="+", default=[300, 700, 8192], help="in each message")
    add("--mb", type=float, default=100, help="that a rank receives in each trial")
    add("--mb-s", type=float, default=0)
    main(parser.parse_args())
