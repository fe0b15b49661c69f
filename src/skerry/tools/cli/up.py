"""Start a cluster of stand-in machines on this computer.

Each is a real `skerry node`, with its own disk folder and ports, listening on 127.0.0.1 only. The
address is printed once all have joined. Ctrl-C ends them.
"""

import argparse
import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

from skerry.errors import MeshError
from skerry.tools.cli import _options

_PORTS_EACH = 200
_HEADS = 3
_PATIENCE = 180.0


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add, count = parser.add_argument, _options.positive
    add("--machines", type=count, default=2, metavar="N", help="how many (default: 2)")
    add("--cores", type=count, metavar="N", help="of each (default: its share, or at least 4)")
    add(
        "--data",
        type=Path,
        default=Path.home() / ".skerry" / "data",
        metavar="DIR",
        help="machine k keeps saved arrays in DIR/machine-k (default: ~/.skerry/data)",
    )
    add(
        "--port",
        type=_options.port,
        default=7400,
        help=f"the first; each machine takes {_PORTS_EACH}",
    )
    _options.add_secret_file(parser)


def run(arguments: argparse.Namespace) -> int:
    from skerry.cluster.local import machine_memory
    from skerry.cluster.remote import secret
    from skerry.linux import end_with_parent

    _options.require_ray()
    os.environ[secret.VARIABLE] = str(arguments.secret_file.absolute())
    secret.read_or_create(secret.location())
    count, nodes = arguments.machines, list[subprocess.Popen[bytes]]()
    firsts = [arguments.port + k * _PORTS_EACH for k in range(count)]
    address = ",".join(f"127.0.0.1:{port}" for port in firsts[:_HEADS])
    cores = arguments.cores or max(4, len(os.sched_getaffinity(0)) // count)
    _options.exit_on_signals()
    try:
        for k, first in enumerate(firsts):
            command = [sys.executable, "-m", "skerry", "node", f"--head={address}"]
            command += [f"--data={arguments.data}/machine-{k}", f"--name=local-{k}"]
            command += [f"--ports={first}-{first + _PORTS_EACH - 1}", f"--cores={cores}"]
            command += [f"--memory={int(0.85 * machine_memory() / count)}"]
            nodes.append(
                subprocess.Popen(
                    command, process_group=0, preexec_fn=lambda: end_with_parent(signal.SIGTERM)
                )
            )
        _wait_for_all(address, nodes)
        print(f'Ready: sk.Mesh(shape, cluster="{address}") has {count * cores} cores', flush=True)
        for node in nodes:
            node.wait()
    finally:
        for node in nodes:
            node.terminate()
            node.send_signal(signal.SIGCONT)
        for node in nodes:
            node.wait()
    return 0


def _wait_for_all(address: str, nodes: list[subprocess.Popen[bytes]]) -> None:
    from skerry.cluster.remote.finding import Finder
    from skerry.net.watchdog import attempts

    for _ in attempts(_PATIENCE, pause=0.3):
        if any(node.poll() is not None for node in nodes):
            raise MeshError("a machine did not start. If its ports are taken, give another --port")
        with contextlib.suppress(MeshError, OSError):
            if len(Finder(address).status(patience=0).machines) == len(nodes):
                return
    raise MeshError(f"the machines had not all joined after {_PATIENCE:g} s")
