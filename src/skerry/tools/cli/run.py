"""Run a script that has no mesh code in it, on a mesh.

    skerry run job.py --mesh 2x4
    skerry run job.py --mesh 16x32 --cluster head.example.org --dashboard -- --year 1998

The mesh is the default one while the script runs, and ends with it.
"""

import argparse
import contextlib
import sys
import time
from pathlib import Path

from skerry.tools.cli import _options, _scripts


def add_arguments(parser: argparse.ArgumentParser) -> None:
    _scripts.add_arguments(parser)
    parser.add_argument(
        "--cluster", metavar="ADDRESS", help='or "slurm"; by default, local processes'
    )
    parser.add_argument(
        "--job",
        action="append",
        metavar="OPTION[=VALUE]",
        help="for Slurm, as in --job time=2:00:00; it may be repeated",
    )
    parser.add_argument("--spares", type=int, default=0, metavar="N", help="machines in reserve")
    parser.add_argument(
        "--machines",
        type=_options.positive,
        default=1,
        metavar="N",
        help="the fewest machines to use; without a cluster, stand-in machines",
    )
    parser.add_argument(
        "--workers-per-core",
        type=_options.positive,
        default=1,
        metavar="N",
        help="on a cluster, for a mesh with more workers than there are cores",
    )
    parser.add_argument(
        "--queue-timeout",
        type=_options.positive,
        metavar="SECONDS",
        help="give up if the cluster has no room by then; by default, wait",
    )
    parser.add_argument("--transport", choices=("tcp", "mpi"), default="tcp", help="for array data")
    parser.add_argument("--recover", action="store_true", help="carry on after losing a worker")
    parser.add_argument(
        "--dashboard",
        type=_options.port,
        nargs="?",
        const=0,
        metavar="PORT",
        help="serve the live page on this machine's loopback, and print its link",
    )
    parser.add_argument("--trace", type=Path, metavar="FILE", help="write a trace for Perfetto")


def run(arguments: argparse.Namespace) -> int:
    import skerry as sk

    _scripts.check(arguments.script)
    sys.path.insert(0, str(arguments.script.resolve().parent))  # workers copy it as they start
    options = [option.partition("=") for option in arguments.job or ()]
    with sk.Mesh(
        arguments.mesh,
        cluster=arguments.cluster,
        job={key: value or True for key, _, value in options} or None,
        spares=arguments.spares,
        machines=arguments.machines,
        workers_per_core=arguments.workers_per_core,
        queue_timeout=arguments.queue_timeout,
        transport=arguments.transport,
        store=arguments.store,
        memory_limit=arguments.memory_limit,
        on_failure="recover" if arguments.recover else "raise",
    ) as mesh:
        if arguments.dashboard is not None:
            print(f"The live page is at {mesh.dashboard(arguments.dashboard)}", file=sys.stderr)
        try:
            with sk.record_trace(arguments.trace) if arguments.trace else contextlib.nullcontext():
                _scripts.run(arguments)
        except Exception as error:
            _scripts.report(error)
            if arguments.dashboard is not None and isinstance(error, sk.MeshError):
                time.sleep(2)  # an open page asks every second
            return 1
    return 0
