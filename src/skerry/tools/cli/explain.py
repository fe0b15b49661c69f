"""Show what a script would do on a mesh, without starting a worker.

For each of the script's lines: the placements in and out, the collectives, the bytes moved between
workers, and the peak memory of one worker. A job of terabytes can be explained on a laptop.

    skerry explain job.py --mesh 16x32 --costliest-first --top 10
    skerry explain job.py --mesh 16x32 --why 14

No array is computed or saved, but the rest of the script does run.
"""

import argparse
import contextlib
import sys

from skerry.tools.cli import _options, _scripts


def add_arguments(parser: argparse.ArgumentParser) -> None:
    _scripts.add_arguments(parser)
    parser.add_argument("--costliest-first", action="store_true", help="order by bytes moved")
    parser.add_argument("--top", type=_options.positive, metavar="N", help="show only N lines")
    parser.add_argument(
        "--why", type=_options.positive, metavar="LINE", help="show the plans that lost on a line"
    )
    parser.add_argument(
        "--past-reads",
        action="store_true",
        help="where the script reads a value, give it zeros and go on, instead of stopping",
    )


def run(arguments: argparse.Namespace) -> int:
    import skerry as sk

    def script() -> object:
        try:
            return _scripts.run(arguments)
        except SystemExit as end:
            if end.code:
                raise
            return end  # its frames hold the script's arrays

    _scripts.check(arguments.script)
    mesh = sk.Mesh(
        arguments.mesh, store=arguments.store, memory_limit=arguments.memory_limit, dry_run=True
    )
    with mesh, contextlib.redirect_stdout(sys.stderr):
        try:
            found = sk.explain(
                script,
                costliest_first=arguments.costliest_first,
                past_reads=arguments.past_reads,
                show=False,
            )
        except Exception as error:
            _scripts.report(error)
            return 1
    print(found.why(arguments.why) if arguments.why else found.text(arguments.top))
    if found.stopped and not found.refused:
        print("--past-reads gives the script zeros there, and goes on.", file=sys.stderr)
    return int(found.refused)
