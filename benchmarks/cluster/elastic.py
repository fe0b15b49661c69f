"""What it costs the main job to lose a machine on notice in every quarter, and be given another.

    taskset -c 0-3 python benchmarks/cluster/elastic.py --machines 3 --passes 12

Each machine is a `skerry node` on this computer, with processors of its own. There must be enough
for one more machine than the mesh has. Each disturbed run is compared with the undisturbed one just
before it, in time and in bits.
"""

import argparse
import contextlib
import hashlib
import itertools
import logging
import os
import secrets
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import skerry as sk

sys.path.append(str(Path(__file__).resolve().parents[1]))
import reanalysis

_PORTS = 80  # for each node


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--size", default="16x8x360x720", help="MxDxYxX")
    parser.add_argument("--machines", type=int, default=3)
    parser.add_argument("--ranks", type=int, default=2, help="on each machine")
    parser.add_argument("--spares", type=int, default=0)
    parser.add_argument("--passes", type=int, default=12, help="through the job's cycles")
    parser.add_argument("--notice", type=float, default=30, help="seconds")
    parser.add_argument("--gap", type=float, default=0, help="seconds until another machine boots")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--port", type=int, default=7400, help="the first of some hundreds")
    parser.add_argument("--log", default="ERROR", help="the level of the library's messages")
    return parser.parse_args()


class Cluster:
    """The head, n0, is never taken."""

    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self._options, self._folder, self._names = options, folder, itertools.count()
        self.address, self.nodes = f"127.0.0.1:{options.port}", dict[str, subprocess.Popen[bytes]]()
        cpus, count = sorted(os.sched_getaffinity(0)), options.machines + options.spares + 1
        each = len(cpus) // count
        self._free = [(k, cpus[k * each : (k + 1) * each]) for k in range(count)]
        self._places: dict[str, tuple[int, list[int]]] = {}

    def start(self) -> None:
        name, options = f"n{next(self._names)}", self._options
        self._places[name] = k, cpus = self._free.pop(0)
        first = options.port + _PORTS * k
        words = "taskset", "-c", ",".join(map(str, cpus)), sys.executable, "-m", "skerry", "node"
        words += f"--name={name}", f"--head={self.address}", f"--data={self._folder / name}"
        words += f"--ports={first}-{first + _PORTS - 1}", f"--cores={options.ranks}"
        words += "--memory=2GiB", f"--grace={options.notice}"
        self.nodes[name] = subprocess.Popen(words)

    def swap(self, name: str) -> None:
        (node := self.nodes.pop(name)).terminate()
        time.sleep(self._options.gap)
        self.start()
        node.wait()
        self._free.append(self._places.pop(name))


@contextlib.contextmanager
def running(options: argparse.Namespace, folder: Path) -> Iterator[Cluster]:
    (secret := folder / "secret").touch(0o600)
    secret.write_text(secrets.token_hex(32))
    os.environ["SKERRY_SECRET_FILE"] = str(secret)
    cluster = Cluster(options, folder)
    try:
        for _ in range(options.machines + options.spares):
            cluster.start()
        yield cluster
    finally:
        for node in cluster.nodes.values():
            node.terminate()
        for node in cluster.nodes.values():
            node.wait()


def disturb(mesh: sk.Mesh, cluster: Cluster, due: list[threading.Event]) -> None:
    for event in due:
        event.wait()
        busy = {worker.machine for worker in mesh.workers} - {"n0"}
        cluster.swap(next((x for x in cluster.nodes if x in busy), [*cluster.nodes][1]))


def job(mesh: sk.Mesh, passes: int, due: list[threading.Event]) -> tuple[float, str]:
    """Return the seconds and the bits. An event is set just after the start of each quarter."""
    began, state, bits = time.perf_counter(), sk.load("inputs"), hashlib.sha256()
    for done in range(passes):
        for event in due[: 1 + 4 * (done - 1) // passes]:
            event.set()
        results = reanalysis.run(sk, **state)
        state["ensemble"] = results.pop("ensemble")
        bits.update(b"".join(x.to_numpy().tobytes() for x in results.values()))
    sk.save(state["ensemble"], "result")
    return time.perf_counter() - began, bits.hexdigest()


def main() -> None:
    options = parse()
    logging.basicConfig(format="  %(relativeCreated)d ms: %(message).180s")
    logging.getLogger("skerry").setLevel(options.log)
    with tempfile.TemporaryDirectory() as folder, running(options, Path(folder)) as cluster:
        sk.init_store(store := Path(folder, "store"))
        asked = {"cluster": cluster.address, "machines": options.machines, "store": store}
        asked |= {"spares": options.spares, "on_failure": "recover"}
        shape = options.machines, options.ranks
        with sk.Mesh(shape, **asked) as mesh:
            sk.save(reanalysis.inputs(sk, tuple(map(int, options.size.split("x"))), 0), "inputs")
            job(mesh, 2, [])  # which compiles the loops
        for _ in range(options.runs):
            with sk.Mesh(shape, **asked) as mesh:
                calm, bits = job(mesh, options.passes, [])
            with sk.Mesh(shape, **asked) as mesh:
                due = [threading.Event() for _ in range(4)]
                cloud = threading.Thread(target=disturb, args=(mesh, cluster, due), daemon=True)
                cloud.start()
                seconds, own = job(mesh, options.passes, due)
                counts = dict(mesh.recovery_counts)
            cloud.join()
            verdict = "the same bits" if own == bits else "OTHER BITS"
            print(f"{seconds:.0f} s against {calm:.0f}: {seconds / calm:.2f} times, {verdict}")
            print(f"  {counts}", flush=True)


if __name__ == "__main__":
    main()
