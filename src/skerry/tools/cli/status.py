"""`skerry status`"""

import click

from skerry.cluster.remote.finding import Finder
from skerry.driver.display.forms.text import table
from skerry.errors import MeshError
from skerry.tools.cli import _options
from skerry.units import format_bytes


@click.command("status")
@click.argument("address", required=False)
@_options.option("--cluster", metavar="ADDRESS", help="Another way to give it.")
@_options.secret_file
def main(address: str | None, cluster: str | None) -> None:
    """Show the machines and the meshes of a cluster that `skerry node` runs.

    ADDRESS is as given to sk.Mesh. By default, it is the cluster that this machine is in.
    """
    try:
        status = Finder(address or cluster or "auto").status(patience=3.0)
    except MeshError as error:
        if address or cluster:
            raise
        raise MeshError(f"no cluster found here; give its head's ADDRESS.\n({error})") from None
    machines, running, waiting = [], [], []
    for x in status.machines:
        used = f"{sum(mesh.cores.get(x.name, 0) for mesh in status.meshes)} of {x.cores}"
        state = f"silent for {x.silent:.0f} s" if x.silent else "up"
        machines.append([x.name, x.address, used, format_bytes(x.memory), x.instruction_set, state])
    for mesh in status.meshes:
        owner, workers, age = mesh.owner, str(mesh.workers), f"{mesh.seconds:.0f} s"
        if mesh.cores:
            running.append([owner, workers, str(len(mesh.cores)), age])
        else:
            waiting.append([owner, workers, age])
    print(f"Head: {status.head}")
    _show(["Machines", "address", "cores in use", "memory", "instruction set", "state"], machines)
    _show(["Meshes", "workers", "machines", "age"], running)
    _show(["Queue", "workers", "waited"], waiting)


def _show(headings: list[str], rows: list[list[str]]) -> None:
    print("", *table(headings, rows, ()) if rows else [f"{headings[0]}: none"], sep="\n")
