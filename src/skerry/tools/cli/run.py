"""`skerry run`"""

import atexit
import contextlib
import sys
import threading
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
# As `Mesh(spares=)`: a recovery keeps its cores, but machines stand idle, so ask only for long
# jobs. The gain over having none was not measured. See journal/scale.md and journal/seating.md.
@option("--spares", default=0, metavar="N", help="Machines in reserve.")
@count("--machines", default=1, help="The fewest to use. Without a cluster, stand-in machines.")
@count("--workers-per-core", default=1, help="On a cluster that has fewer cores than workers.")
@count("--queue-timeout", metavar="SECONDS", help="Give up if the cluster has no room by then.")
# As `Mesh(transport=)`: choose MPI where there is a fast fabric. That gain was not measured, and
# without one the main job took 7.15 s against 5.81. See journal/mpi.md.
@option("--transport", type=click.Choice(["tcp", "mpi"]), default="tcp", help="For array data.")
# As `Mesh(on_failure=)`: a job outlives a machine, in 1.57 and 1.72 times its time. It is off since
# its copies take up to 2% of every run. Use it for long jobs. See journal/recovery-by-replay.md.
@option("--recover", is_flag=True, help="Carry on after losing a worker.")
# The page shows which worker is slow or stuck; that gain was not measured. It is off since it opens
# a port, and not for its cost: the main job took 9.33 s against 9.30. Turn it on to watch a long
# job. See journal/live-page.md.
@port("--dashboard", is_flag=False, flag_value=0, help="Serve the live page here.")
# A trace shows each worker's time by line. It is off since workers keep each step until the job
# ends. Turn it on to find a slow line. Neither gain nor cost was measured. See
# journal/live-page.md.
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
    with contextlib.ExitStack() as stack:
        started = stack.enter_context(sk.Mesh(**mesh, on_failure="recover" if recover else "raise"))
        if dashboard is not None:
            print(f"The live page is at {started.dashboard(dashboard)}", file=sys.stderr)
        try:
            with sk.record_trace(trace) if trace else contextlib.nullcontext():
                run()
        except SystemExit as leaving:
            if leaving.code in (0, None) and _has_threads():
                stack.pop_all()  # The mesh closes itself at exit, with its pending work abandoned.
            raise
        except Exception as error:
            _scripts.report(error)
            if dashboard is not None and isinstance(error, sk.MeshError):
                time.sleep(2)  # an open page asks every second
            return 1
        if _has_threads():
            started.wait()
            atexit.register(stack.pop_all().close)  # Python first waits for the script's threads.
    return 0


def _has_threads() -> bool:
    return any(not x.daemon and x is not threading.current_thread() for x in threading.enumerate())
