"""Show the machines and the meshes of a cluster that `skerry node` runs."""

import argparse
import os
from collections.abc import Sequence

from skerry.errors import MeshError
from skerry.tools.cli import _options
from skerry.units import format_bytes


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "cluster",
        nargs="?",
        metavar="ADDRESS",
        help="as given to sk.Mesh (default: the one that this machine is in)",
    )
    parser.add_argument("--cluster", dest="named", metavar="ADDRESS", help="the same")
    _options.add_secret_file(parser)


def run(arguments: argparse.Namespace) -> int:
    from skerry.cluster.remote import secret
    from skerry.cluster.remote.finding import Finder

    os.environ[secret.VARIABLE] = str(arguments.secret_file)
    address = arguments.cluster or arguments.named or "auto"
    try:
        status = Finder(address).status(patience=3.0)
    except MeshError as error:
        if address != "auto":
            raise
        raise MeshError(f"no cluster found here; give its head's ADDRESS.\n({error})") from None
    running = [mesh for mesh in status.meshes if mesh.cores]
    waiting = [mesh for mesh in status.meshes if not mesh.cores]
    print(f"Head: {status.head}")
    _table(
        ("Machines", "address", "cores in use", "memory", "instruction set", "state"),
        [
            (
                m.name,
                m.address,
                f"{sum(mesh.cores.get(m.name, 0) for mesh in running)} of {m.cores}",
                format_bytes(m.memory),
                m.instruction_set,
                f"silent for {m.silent:.0f} s" if m.silent else "up",
            )
            for m in status.machines
        ],
    )
    _table(
        ("Meshes", "workers", "machines", "age"),
        [(m.owner, m.workers, len(m.cores), f"{m.seconds:.0f} s") for m in running],
    )
    _table(
        ("Queue", "workers", "waited"),
        [(m.owner, m.workers, f"{m.seconds:.0f} s") for m in waiting],
    )
    return 0


def _table(titles: Sequence[str], rows: Sequence[Sequence[object]]) -> None:
    if not rows:
        print(f"\n{titles[0]}: none")
        return
    lines = [titles, *([str(cell) for cell in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines)]
    print()
    for line in lines:
        print("  ".join(map(str.ljust, line, widths)).rstrip())
