"""`skerry run`"""

import contextlib
import sys
import time
from typing import Any

import click

import skerry as sk
from skerry.tools.cli import _scripts
from skerry.tools.cli._options import count, option, port


def _job(context: click.Context, _: click.Parameter, texts: list[str]) -> dict[str, Any] | None:
    return {key: value or True for key, _, value in (text.partition("=") for text in texts)} or None


@click.command("run")
@_scripts.options
@option("--cluster", metavar="ADDRESS", help='Or "slurm". By default, local processes.')
@option("--job", multiple=True, callback=_job, help="For Slurm, as time=2:00:00. Repeatable.")
@option("--spares", default=0, metavar="N", help="Machines in reserve.")
@count("--machines", default=1, help="The fewest to use. Without a cluster, stand-in machines.")
@count("--workers-per-core", default=1, help="On a cluster that has fewer cores than workers.")
@count("--queue-timeout", metavar="SECONDS", help="Give up if the cluster has no room by then.")
@option("--transport", type=click.Choice(["tcp", "mpi"]), default="tcp", help="For array data.")
@option("--recover", is_flag=True, help="Carry on after losing a worker.")
@port("--dashboard", is_flag=False, flag_value=0, help="Serve the live page here.")
@option("--trace", metavar="FILE", help="Write a trace for Perfetto.")
def main(
    script: str, arguments: list[str], recover: bool, dashboard: int | None, trace: str, **mesh: Any
) -> int:
    """Run a script that has no mesh code in it, on a mesh.

    The mesh is the default one while the script runs, and ends with it. `--dashboard` listens on
    this machine's loopback, on any free port unless it is given one, and prints its link.

    \b
        skerry run job.py --mesh 2x4
        skerry run job.py --mesh 16x32 --cluster head.example.org --dashboard -- --year 1998
    """
    run = _scripts.prepare(script, arguments)
    with sk.Mesh(**mesh, on_failure="recover" if recover else "raise") as started:
        if dashboard is not None:
            print(f"The live page is at {started.dashboard(dashboard)}", file=sys.stderr)
        try:
            with sk.record_trace(trace) if trace else contextlib.nullcontext():
                run()
        except Exception as error:
            _scripts.report(error)
            if dashboard is not None and isinstance(error, sk.MeshError):
                time.sleep(2)  # an open page asks every second
            return 1
    return 0
