"""What the head and the driver spend on starting a mesh, as its machines grow in number.

    python benchmarks/cluster/wide_start.py 32 128 256

The head, the driver's launcher, two machines and every machine's Ray daemon are real. The others'
nodes, pilots and agents are threads that answer at once, since real ones all start together.
Each machine takes about 20 MiB. It uses loopback ports from 11400.
"""

import contextlib
import itertools
import multiprocessing
import os
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
from functools import partial
from pathlib import Path

import psutil
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from skerry.cluster import numerics
from skerry.cluster.messages import AgentInfo, AgentSettings
from skerry.cluster.remote import secret
from skerry.cluster.remote.allocation import Engine
from skerry.cluster.remote.finding import Finder
from skerry.cluster.remote.launcher import RemoteLauncher
from skerry.cluster.remote.pilot import link_secret
from skerry.cluster.remote.protocol import NODE, Offer, Request, StartPilot, StopPilot
from skerry.net import connections, tls
from skerry.net.transport import Endpoint
from skerry.system.linux import allow_many_files, end_with_parent

HEAD, FOLLOWER, NODES, RAYLETS = 11400, 11500, 11600, 12000  # ports
STARTS, PATIENCE = 3, 300


def stand_in(port: int) -> None:
    """The node of any number of machines."""
    software = numerics.versions(), numerics.instruction_sets()
    sample = numerics.sample()

    def pilot(driver):
        settings = driver.take(AgentSettings, PATIENCE)
        machine, name, place = settings.machine, settings.name, ("127.0.0.1", 1)
        workers = {rank: Endpoint(machine, 0, place, "", False, name) for rank in settings.ranks}
        driver.put(AgentInfo(machine, 0, place, workers, name, sample), PATIENCE)
        driver.take(AgentSettings, PATIENCE)

    def node(holder):
        order, own = holder.take(StartPilot, PATIENCE), X25519PrivateKey.generate()
        listener = connections.listen("127.0.0.1", None)
        connections.serve_each(listener, link_secret(own, order.driver_key), pilot)
        reach = listener.getsockname(), own.public_key().public_bytes_raw()
        holder.put(Offer(order.id, order.id[:8], *reach, order.cores, 2**33, *software), PATIENCE)
        holder.take(StopPilot, PATIENCE)

    credentials = tls.issue(secret.read(secret.location()), NODE)
    listener = socket.create_server(("127.0.0.1", port), backlog=4096)
    connections.serve_each(listener, credentials, node)
    threading.Event().wait()


def start_node(stack: contextlib.ExitStack, folder: str, port: int) -> psutil.Process:
    words = f"--head=127.0.0.1:{HEAD}", f"--ports={port}-{port + 99}", f"--data={folder}/{port}"
    command = sys.executable, "-m", "skerry", "node", *words, "--cores=1", "--patience=120"
    stack.callback((node := stack.enter_context(subprocess.Popen(command))).terminate)
    return psutil.Process(node.pid)


def part_of(node: psutil.Process, word: str) -> psutil.Process:
    return next(x for x in node.children(recursive=True) if word in " ".join(x.cmdline()))


def copy_of(raylet: psutil.Process, k: int, folder: str) -> subprocess.Popen:
    """With ports of its own, and none of the Python processes that it usually has."""
    changes = {
        "raylet_socket_name": f"{folder}/r{k}",
        "store_socket_name": f"{folder}/s{k}",
        "node_manager_port": RAYLETS + 2 * k,
        "object_manager_port": RAYLETS + 2 * k + 1,
        "node_id": os.urandom(28).hex(),
        "dashboard_agent_command": "/bin/sh -c cat",
        "runtime_env_agent_command": "/bin/sh -c cat",
    }
    program, *words = raylet.cmdline()
    options = dict(word[2:].partition("=")[::2] for word in words)
    for path in Path(options["session_dir"]).glob(f"*{options['node_id']}"):  # those ones' ports
        shutil.copy(path, str(path).replace(options["node_id"], changes["node_id"]))
    options |= changes
    options["labels"] = re.sub(rf"\b{FOLLOWER + 1}\b", str(NODES + k % 2), options["labels"])
    return subprocess.Popen(
        [program, *(f"--{name}={value}" for name, value in options.items())],
        env=raylet.environ(),
        preexec_fn=end_with_parent,
    )


def timed_start(finder: Finder, machines: int, parts: dict[str, psutil.Process]) -> str:
    def used() -> dict[str, float]:
        return {name: sum(x.cpu_times()[:2]) for name, x in parts.items()}

    request = Request("wide_start", machines, machines, b"", numerics.versions(), machines)
    launcher = RemoteLauncher(Engine("here", "the head", finder.connect, 0, True), request)
    began, before = time.monotonic(), used()
    assert len(launcher.start(os.urandom(32), PATIENCE)) == machines
    seconds, after = time.monotonic() - began, used()
    launcher.close()
    while finder.status().meshes:
        time.sleep(0.5)
    costs = ", ".join(f"{name} {after[name] - before[name]:.2f}" for name in parts)
    return f"{machines} machines: {seconds:.2f} s. Processor seconds: {costs}"


def main(counts: list[int]) -> None:
    allow_many_files()
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory())
        os.environ[secret.VARIABLE] = f"{folder}/secret"
        secret.read_or_create(secret.location())
        for k in range(2):
            multiprocessing.Process(target=stand_in, args=(NODES + k,), daemon=True).start()
        head, follower = map(partial(start_node, stack, folder), (HEAD, FOLLOWER))
        finder = Finder(f"127.0.0.1:{HEAD}")
        while len(finder.status(PATIENCE).machines) < 2:
            time.sleep(0.5)
        parts = {"Ray": part_of(head, "gcs_server"), "gateway": part_of(head, "run_gateway")}
        raylet = part_of(follower, "--raylet_socket_name")
        for before, count in itertools.pairwise([2, *counts]):
            for k in range(before, count):
                stack.callback(stack.enter_context(copy_of(raylet, k, folder)).kill)
                time.sleep(0.05)
            timed_start(finder, count, {})  # which waits for them all to join
            for _ in range(STARTS):
                print(timed_start(finder, count, parts | {"driver": psutil.Process()}), flush=True)


if __name__ == "__main__":
    main([int(word) for word in sys.argv[1:]] or [32, 128])
