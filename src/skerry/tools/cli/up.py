"""`skerry up`"""

import contextlib
import errno
import os
import shlex
import signal
import socket
import subprocess
import sys

import click

from skerry.booting import python_command
from skerry.cluster.local import machine_memory, usable_cores
from skerry.cluster.remote import secret
from skerry.cluster.remote.finding import Finder
from skerry.errors import MeshError, StoreError
from skerry.io.store.cluster import ClusterStore
from skerry.io.store.disks import mounts
from skerry.system.linux import end_with_parent
from skerry.system.watchdog import attempts, comes_true
from skerry.tools.cli import _options
from skerry.tools.cli._options import count, option

_PORTS_EACH = 200
_ENDING = 10.0  # seconds
_HEADS = 3
_DATA = "~/.skerry/data"
_PATIENCE = 180.0


@click.command("up")
@count("--machines", default=2, help="How many.")
@count("--cores", help="Of each. By default its share, or at least 4.")
@option("--data", default=_DATA, metavar="DIR", help="Machine k saves in DIR/machine-k.")
@_options.port("--port", default=7400, help=f"The first. Each machine takes {_PORTS_EACH}.")
@_options.secret_file
def main(machines: int, cores: int | None, data: str, port: int) -> None:
    """Start a cluster of stand-in machines on this computer.

    Each is a real `skerry node`, with its own disk folder and ports, listening on 127.0.0.1 only.
    The address is printed once all have joined, and their disks are a store. Ctrl-C ends them.
    """
    _options.require_ray()
    secret.read_or_create(secret.location())
    if not os.path.exists(
        data := os.path.abspath(os.path.expanduser(data))
    ) and data != os.path.expanduser(_DATA):
        mounts.check_mounted(data, f"run `mkdir -p {shlex.quote(data)}`")
    firsts, nodes = range(port, port + machines * _PORTS_EACH, _PORTS_EACH), []
    address = ",".join(f"127.0.0.1:{first}" for first in firsts[:_HEADS])
    cores = cores or max(4, usable_cores() // machines)
    # Another cluster's machines would pass for ours. Those of one that was killed soon end.
    if not comes_true(lambda: all(map(_is_free, firsts)), _ENDING):
        raise ValueError(
            f"the ports from {port} on are in use, perhaps by another `skerry up`. Stop that, or "
            f"give another --port"
        )
    _options.exit_on_signals()
    try:
        for k, first in enumerate(firsts):
            command = python_command("skerry.cli", "node", f"--head={address}")
            command += [f"--data={data}/machine-{k}", f"--name=local-{k}"]
            command += [f"--ports={first}-{first + _PORTS_EACH - 1}", f"--cores={cores}"]
            command += [f"--memory={int(0.85 * machine_memory() / machines)}"]
            nodes.append(subprocess.Popen(command, process_group=0, preexec_fn=_end_with_us))
        _wait_for_all(address, nodes)
        if machines > 1:  # One machine cannot keep two copies.
            _begin_store(address)
        print(
            f'Ready: sk.Mesh(shape, cluster="{address}") has {machines * cores} cores', flush=True
        )
        for node in nodes:
            node.wait()
    finally:
        for node in nodes:
            node.terminate()
            node.send_signal(signal.SIGCONT)
        for node in nodes:
            node.wait()


def _is_free(port: int) -> bool:
    try:
        socket.create_server(("127.0.0.1", port)).close()
    except (OSError, OverflowError) as error:  # A node explains any other.
        return getattr(error, "errno", 0) != errno.EADDRINUSE
    return True


def _begin_store(address: str) -> None:
    """A store that needs a repair must not stop the cluster, through which it is repaired."""
    try:
        with ClusterStore(address).catalog(patient=True) as catalog:
            catalog.begin()
    except StoreError as error:
        print(f"skerry: {error}", file=sys.stderr)


def _end_with_us() -> None:
    end_with_parent(signal.SIGTERM)


def _wait_for_all(address: str, nodes: list[subprocess.Popen[bytes]]) -> None:
    for _ in attempts(_PATIENCE, pause=0.3):
        if any(node.poll() is not None for node in nodes):
            raise MeshError("a machine did not start. If its ports are taken, give another --port")
        with contextlib.suppress(MeshError, OSError):
            if len(Finder(address).status(patience=0).machines) == len(nodes):
                return
    raise MeshError(f"the machines had not all joined after {_PATIENCE:g} s")
