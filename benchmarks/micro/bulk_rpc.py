"""Processor seconds for each GB that crosses the RPC, both ends together, beside bare TCP.

python benchmarks/micro/bulk_rpc.py [--mib 4] [--threads 1] [--mb-s RATE_OF_EACH_LINK]
"""

import argparse
import os
import socket
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from skerry.net import rpc, tls
from skerry.net.connections import listen

_SO_MAX_PACING_RATE = 47


def main(options: argparse.Namespace) -> None:
    data, listener = os.urandom(int(options.mib * 2**20)), listen("127.0.0.1")
    proof, calls = tls.issue(os.urandom(32), "disk"), int(options.gb * 1e9 / len(data))
    rpc.Server(listener, proof, lambda _, method, *given: None if given else data)
    client = rpc.Client(listener.getsockname(), proof, "disk")

    def paced(sock: socket.socket) -> socket.socket:
        if options.mb_s:
            sock.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, int(options.mb_s * 1e6))
        return sock

    def put(count: int) -> None:
        for _ in range(count):
            client.call("put", data)

    def get(count: int) -> None:
        room = memoryview(bytearray(len(data)))
        for _ in range(count):
            client.call("get", into=room)
        assert room.obj == data

    def bare(count: int) -> None:
        room = bytearray(len(data))
        with (
            listen("127.0.0.1") as server,
            ThreadPoolExecutor(1) as pool,
            socket.create_connection(server.getsockname()) as near,
            server.accept()[0] as far,
        ):
            pool.submit(lambda: [paced(near).sendall(data) for _ in range(count)])
            for _ in range(count):
                far.recv_into(room, 0, socket.MSG_WAITALL)

    def timed(way: Callable[[int], None]) -> None:
        processor, wall = time.process_time(), time.perf_counter()
        with ThreadPoolExecutor(options.threads) as pool:
            list(pool.map(way, [calls // options.threads] * options.threads))
        processor, wall = time.process_time() - processor, time.perf_counter() - wall
        print(f"{way.__name__} {processor / options.gb:.2f} s/GB, {options.gb / wall:.2f} GB/s")

    paced(listener)  # Its links inherit the rate.
    timed(get)
    for channel in client._idle:
        paced(channel.sock)
    timed(put)
    timed(bare)


if __name__ == "__main__":
    add = (parser := argparse.ArgumentParser(description=__doc__.partition("\n")[0])).add_argument
    add("--mib", type=float, default=4, help="in each call")
    add("--threads", type=int, default=1)
    add("--mb-s", type=float)
    add("--gb", type=float, default=2)
    main(parser.parse_args())
