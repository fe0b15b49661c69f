"""A save on machines whose links differ, each in a network namespace of this computer.

    unshare -rn python benchmarks/micro/uneven_links.py --rates 2.5 5 5 5 5 5 5 5 5

A machine's rate, in MB/s, holds while it sends and receives at once. The two share one budget, as
they do where the processor carries the traffic; with --duplex each has its own. Files and pieces
are as many as a real shard's, and smaller. So the seconds are real if the rates are scaled too.
With --running, the last machine's processes are also stopped for the rest of every --period.
"""

import argparse
import collections
import contextlib
import logging
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np
import psutil

import skerry as sk

sys.path.insert(0, str(Path(__file__).parents[2]))
from tests.support import network

_REAL_SHARD = 50 * 50 * 540 * 540 * 8


def limit(machine: int, rate: float, is_duplex: bool, queue: str) -> None:
    for way, parent in enumerate(("ingress", "egress")):
        device = f"limit{machine}-{way * is_duplex}"
        lines = [] if way else [f"qdisc add dev m{machine} clsact"]
        if is_duplex or not way:
            network.ip(f"link add {device} up type ifb")
            bits = int(8e6 * rate * (2 - is_duplex))
            lines.append(f"qdisc add dev {device} root tbf rate {bits} burst 256k limit {queue}")
        action = f"action mirred egress redirect dev {device}"
        lines.append(f"filter add dev m{machine} {parent} u32 match u32 0 0 {action}")
        subprocess.run(["tc", "-batch", "-"], input="\n".join(lines), text=True, check=True)


@contextlib.contextmanager
def starved(pid: int, share: float, period: float):
    def cycle() -> None:
        while share < 1 and not ended.wait(share * period):
            for sent, seconds in (signal.SIGSTOP, (1 - share) * period), (signal.SIGCONT, 0):
                for process in processes:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        process.send_signal(sent)
                time.sleep(seconds)

    node, ended = psutil.Process(pid), threading.Event()
    processes = [node, *node.children(recursive=True)]
    (thread := threading.Thread(target=cycle)).start()
    try:
        yield
    finally:
        ended.set()
        thread.join()


def shrink(nbytes: int) -> None:
    from skerry.io.store import chunks
    from skerry.io.store.format import grids

    grids._LONG_FILE = grids._LONG_FILE * nbytes // _REAL_SHARD
    grids._CHUNK = 2**16
    chunks.pace_for = lambda _: grids.Pace(grids.pace_for(_REAL_SHARD).streams, 2**18)


def main(options: argparse.Namespace, root: str, stack: contextlib.ExitStack) -> None:
    count, head = len(options.rates), "10.9.0.1"
    os.environ["SKERRY_SECRET_FILE"] = f"{root}/secret"
    logging.basicConfig()
    logging.getLogger("skerry").setLevel(logging.DEBUG)  # for the seconds of a save's steps
    network.ip("link set lo up")
    skerry = sys.executable, "-m", "skerry"
    for k, (address, inside) in enumerate(stack.enter_context(network.machines(count))):
        window = "echo 4096 16384 131072 > /proc/sys/net/ipv4/tcp_wmem"  # is scaled too
        subprocess.run([*inside, "sh", "-c", window], check=True)
        how = f"--head {head} --interface {address} --data {root}/{k} --name n{k} --cores 1"
        node = subprocess.Popen([*inside, *skerry, "node", *how.split()], stderr=subprocess.DEVNULL)
        stack.callback(node.wait)
        stack.callback(node.terminate)
        time.sleep(2)
    subprocess.run([*skerry, "store", "init", "--cluster", head], check=True)
    shape = count * options.rows, 256, 512
    shrink(nbytes := options.rows * 2**20)
    with sk.Mesh(count, cluster=head, machines=count, setup=lambda: shrink(nbytes)) as mesh:
        x = (17 + sk.random.default_rng(0).random(shape)).redistribute([sk.Shard(0)]).persist()
        mesh.wait()
        for k, rate in enumerate(options.rates):
            limit(k, rate, options.duplex, options.queue)
        for _ in range(options.repeats):
            subprocess.run([*skerry, "store", "rm", "--cluster", head, "x"], capture_output=True)
            began = time.perf_counter()
            with starved(node.pid, options.running, options.period):
                sk.save(x, "x")
                seconds = time.perf_counter() - began
            paths = [x for x in Path(root).glob("*/versions/*/*/c.*") if x.suffix != ".draft"]
            disks = collections.Counter(path.parts[-5] for path in paths)
            sent = sum(path.stat().st_size for path in paths) / 2e6 / count
            print(f"{seconds:.1f} s; files {[disks[str(k)] for k in range(count)]}", end="; ")
            alone = sent / min(options.rates) / (2 - options.duplex)  # if it received nothing
            print(f"links' floor {max(alone, sent / np.mean(options.rates)):.1f} s", flush=True)
            if min(collections.Counter(path.name for path in paths).values()) < 2:
                raise SystemExit("WRONG: some file lacks two copies")
            if not sk.all(sk.load("x") == x):
                raise SystemExit("WRONG: the load differs from what was saved")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--rates", type=float, nargs="+", required=True)
    parser.add_argument("--rows", type=int, default=128, help="MiB of each shard")
    parser.add_argument("--duplex", action="store_true")
    parser.add_argument("--queue", default="8m", help="bytes that a link holds, as tc takes them")
    parser.add_argument("--running", type=float, default=1.0, help="a share of the time")
    parser.add_argument("--period", type=float, default=1.0, help="seconds")
    parser.add_argument("--repeats", type=int, default=3)
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as exits:
        main(parser.parse_args(), folder, exits)
