"""What the head's `skerry node` spends on its followers, which are stood in for by threads.

    python benchmarks/head_load.py 128 512 1000

Each stand-in makes a real follower's calls, at its pace, but runs no Ray and no disk.
"""

import multiprocessing
import os
import random
import subprocess
import sys
import tempfile
import threading
import time

import psutil

from skerry.cluster.remote import finding, secret
from skerry.cluster.remote.protocol import Machine, NodeCall, NodeStatus
from skerry.node import daemon

HEAD, SECONDS, PROCESSES = ("127.0.0.1", 11400), 20, 4


def follow(number: int) -> None:
    call = NodeCall(Machine(f"m{number}", "127.0.0.1", 2, 2**33, "", "", 20000 + number), True)
    link = finding.NodeLink(HEAD, secret.read(secret.location()))
    time.sleep(5 * random.random())
    while True:
        answer = link.ask(call)
        time.sleep(max(1, daemon._interval(answer.followers) if type(answer) is NodeStatus else 1))


def stand_in(numbers: range) -> None:
    for number in numbers:
        threading.Thread(target=follow, args=(number,)).start()


def measure(node: psutil.Process, count: int) -> None:
    shares = (range(k, count, PROCESSES) for k in range(PROCESSES))
    crowd = [multiprocessing.Process(target=stand_in, args=(share,)) for share in shares]
    for process in crowd:
        process.start()
    time.sleep(10)
    share, memory = node.cpu_percent(SECONDS), node.memory_info().rss >> 20
    listed = sum(not m.silent for m in finding.Finder("{}:{}".format(*HEAD)).status().machines)
    print(f"{count} followers: {share}% of a core, {memory} MiB, {listed} machines listed")
    for process in crowd:
        process.kill()


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        os.environ[secret.VARIABLE] = f"{folder}/secret"
        words = "--head={}:{}".format(*HEAD), f"--ports={HEAD[1]}-{HEAD[1] + 99}"
        command = sys.executable, "-m", "skerry", "node", *words, f"--data={folder}/disk"
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as node:
            try:
                next(line for line in node.stderr or () if "has joined" in line)
                threading.Thread(target=list, args=(node.stderr,), daemon=True).start()
                for count in sys.argv[1:]:
                    measure(psutil.Process(node.pid), int(count))
            finally:
                node.terminate()


if __name__ == "__main__":
    main()
