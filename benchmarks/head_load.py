"""How a head of one core copes with a crowd of followers that all start when it does.

    python benchmarks/head_load.py 128 512 1000

The followers are threads. Each runs a real node's code for finding and calling its head, but no Ray
and no disk. A driver asks for the machines all the while, and must not be misled.
"""

import multiprocessing
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

import psutil

import skerry as sk
from skerry.cluster.remote import finding, secret
from skerry.node import daemon
from skerry.node.config import Config
from skerry.system import watchdog

HEAD, SECONDS, PROCESSES, PATIENCE = ("127.0.0.1", 11400), 20, 4, 150


class NoRay:
    def __init__(self, config: Config, key: bytes, head: object, term: str) -> None:
        self.head, self.term, self.ready = head, term, True

    def trouble(self, elapsed: float) -> None:
        return None


def follow(number: int) -> None:
    ports = range(20000 + number, 20100 + number)
    resources = Path(), 2, 2**33, secret.location()
    node = daemon.Node(Config((HEAD,), f"m{number}", "127.0.0.1", ports, *resources, 20, 60))
    ticker = watchdog.Ticker()
    while True:
        if node._membership is None:
            node._join()
        elif node._trouble(node._membership, ticker.tick()):
            node._membership = None
        time.sleep(ticker.remaining() if node._membership else daemon._STARTING)


def stand_in(numbers: range) -> None:
    daemon.Membership = NoRay
    for number in numbers:
        threading.Thread(target=follow, args=(number,)).start()


def await_machines(count: int) -> tuple[int, Counter[str]]:
    """How many the head listed in the end, and what the driver was told meanwhile."""
    give_up, listed, errors = time.monotonic() + PATIENCE, 0, Counter[str]()
    while listed < count and time.monotonic() < give_up:
        time.sleep(1)
        try:
            machines = finding.Finder("{}:{}".format(*HEAD)).status(60).machines
            listed = sum(not machine.silent for machine in machines)
        except sk.MeshError as error:
            errors[str(error)] += 1
    return listed, errors


def measure(count: int, folder: str) -> None:
    words = "--head={}:{}".format(*HEAD), f"--ports={HEAD[1]}-{HEAD[1] + 99}", f"--data={folder}"
    core, *others = sorted(os.sched_getaffinity(0))
    command = "taskset", "-c", str(core), sys.executable, "-m", "skerry", "node", *words
    shares = (range(k, count, PROCESSES) for k in range(PROCESSES))
    crowd = [multiprocessing.Process(target=stand_in, args=(share,)) for share in shares]
    for process in crowd:
        process.start()
        os.sched_setaffinity(process.pid, others or [core])
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
        try:
            began, node = time.monotonic(), psutil.Process(process.pid)
            listed, errors = await_machines(count + 1)
            print(f"{count} followers: {listed} listed after {time.monotonic() - began:.0f} s")
            share, memory = node.cpu_percent(SECONDS), node.memory_info().rss >> 20
            print(f"  then {share}% of a core and {memory} MiB; the driver met {dict(errors)}")
        finally:
            for follower in crowd:
                follower.kill()
            process.terminate()


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        os.environ[secret.VARIABLE] = f"{folder}/secret"
        secret.read_or_create(secret.location())
        for count in sys.argv[1:]:
            measure(int(count), f"{folder}/{count}")


if __name__ == "__main__":
    main()
