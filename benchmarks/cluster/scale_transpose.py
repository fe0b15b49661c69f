"""A full transposition of the ensemble, against bare TCP between the same machines.

    python benchmarks/cluster/scale_transpose.py --cluster HEAD --size 48x48x2160x2160 --mesh 4x4 \\
        --machines 16 --memory-limit "7 GiB"

The ensemble goes from split on y and x to split on depth and member, or back, so every pair of
workers trades. Rates count only the bytes that leave a machine. Every element is checked.
"""

import argparse
import math
import select
import socket
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any

import numpy as np

import skerry as sk

sys.path.append(str(Path(__file__).resolve().parents[1]))
from footprint import is_numbered, numbered, shard_bytes
from main_job import shape_of
from scale_common import addresses, log, memory, on_each_rank

MAPS, COLUMNS = (sk.Shard(2), sk.Shard(3)), (sk.Shard(1), sk.Shard(0))


def stream(comm: Any, hosts: list[str], each: int, total: int) -> float:
    """Seconds to trade `total` bytes with the ranks in the same seat on every other machine."""
    listener = socket.create_server((hosts[comm.rank], 0), backlog=4096)
    ports = comm.all_gather(np.array([listener.getsockname()[1]]), axis=None).tolist()
    peers = range(comm.rank % each, comm.size, each)
    socks = [socket.create_connection((hosts[p], ports[p])) for p in peers if p > comm.rank]
    socks += [listener.accept()[0] for p in peers if p < comm.rank]
    left = {sock.fileno(): [sock, total // len(socks), total // len(socks)] for sock in socks}
    data, room, poller = memoryview(np.ones(2**20, np.uint8)), bytearray(2**20), select.epoll()
    for sock in socks:
        sock.setblocking(False)
        poller.register(sock, select.EPOLLIN | select.EPOLLOUT)
    comm.all_reduce(np.zeros(1), axis=None)
    began = time.perf_counter()
    while left:
        for fd, events in poller.poll():
            entry = left[fd]
            if events & select.EPOLLOUT:
                entry[1] -= entry[0].send(data[: entry[1]])
            if events & select.EPOLLIN:
                entry[2] -= entry[0].recv_into(room)
            poller.modify(fd, select.EPOLLOUT * bool(entry[1]) | select.EPOLLIN * bool(entry[2]))
            if not entry[1] and not entry[2]:
                poller.unregister(left.pop(fd)[0])
    seconds = time.perf_counter() - began
    comm.all_reduce(np.zeros(1), axis=None)
    for sock in (listener, *socks):
        sock.close()
    return seconds


def transpose(mesh: sk.Mesh, shape: tuple[int, ...], is_back: bool = False) -> tuple[float, float]:
    """Its seconds, and the most real memory that a worker needed for it, in shards."""
    x = numbered(shape, COLUMNS if is_back else MAPS)
    mesh.wait()
    shard, before = shard_bytes(x), memory(mesh, "VmRSS", reset=True)
    began = time.perf_counter()
    x = x.redistribute(MAPS if is_back else COLUMNS, donate=True)
    mesh.wait()
    seconds = time.perf_counter() - began
    peak = (shard + (memory(mesh, "VmHWM") - before).max()) / max(shard, shard_bytes(x))
    if not is_numbered(x):
        raise SystemExit("WRONG: the transposition moved an element to the wrong place")
    return seconds, peak


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--cluster", help="its address; by default, stand-in machines")
    parser.add_argument("--machines", type=int, default=2, help="at least so many")
    parser.add_argument("--memory-limit", help="for each worker")
    parser.add_argument("--size", default="small", help="a name, or MxDxYxX")
    parser.add_argument("--mesh", default="16x32", help="RxC, spread evenly over the machines")
    parser.add_argument("--workers-per-core", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=2)
    options = parser.parse_args()
    shape = shape_of(options.size)
    settings = {"cluster": options.cluster, "workers_per_core": options.workers_per_core}
    settings |= {"machines": options.machines, "memory_limit": options.memory_limit}
    with sk.Mesh(shape_of(options.mesh), queue_timeout=120, **settings) as mesh:
        known = addresses(options.cluster) if options.cluster else {}  # all have joined by now
        hosts = [known.get(worker.machine, "127.0.0.1") for worker in mesh.workers]
        (each,) = set(Counter(worker.machine for worker in mesh.workers).values())
        leaving = 8 * math.prod(shape) // mesh.size * (mesh.size - each) // mesh.size  # a worker
        for turn in range(options.repeats):
            seconds, peak = transpose(mesh, shape, is_back=bool(turn % 2))
            rate = each * leaving / 1e6 / seconds
            log("transposed", seconds=round(seconds, 2), mb_s=round(rate), peak=round(peak, 2))
            bare = on_each_rank(mesh, lambda comm: stream(comm, hosts, each, leaving)).max()
            rate = each * leaving / 1e6 / bare
            log("bare", seconds=round(bare, 2), mb_s=round(rate), ours=round(bare / seconds, 2))


if __name__ == "__main__":
    main()
