"""`skerry explain`"""

import contextlib
import math
import sys
from typing import Any

import click

import skerry as sk
from skerry.driver import dry_run
from skerry.tools.cli import _scripts
from skerry.tools.cli._options import count, option
from skerry.tools.explaining.recorder import READ
from skerry.tools.explaining.sandbox.inherited import own_descriptors


@click.command("explain")
@_scripts.options
# For a long script, this puts what moves most at the top. It is off since the script's order is
# easier to follow. The gain was not measured. See journal/explain-by-twins.md.
@option("--costliest-first", is_flag=True, help="Order by bytes moved.")
@count("--top", help="Show only N lines.")
@count("--why", metavar="LINE", help="Show the plans that lost on a line.")
# This explains what follows a read; the gain was not measured. It is off since the zeros can
# mislead the script, so use it only if no read steers it. See journal/explain-by-twins.md.
@option("--past-reads", is_flag=True, help="Where the script reads a value, give it zeros.")
@option(
    "--sandbox/--no-sandbox",
    default=True,
    help="With none, the script's own code really runs, and can destroy older files.",
)
# This lets the script open S3 or `disks://`. It is off since the script can then change other
# machines. Turn it on if its input is not local. See journal/sandbox.md.
@option("--network", is_flag=True, help="Let it reach servers, up to its first read or write.")
def main(script: str, arguments: list[str], top: int | None, why: int | None, **given: Any) -> int:
    """Show what a script would do on a mesh, without starting a worker.

    For each of the script's lines: the placements in and out, the collectives, the bytes moved
    between workers, and the peak memory of one worker. A job of terabytes can be explained on a
    laptop. The script runs in a sandbox, where it can change no file and reach no server.

    \b
        skerry explain job.py --mesh 16x32 --costliest-first --top 10
        skerry explain job.py --mesh 16x32 --why 14 -- --year 1998
    """
    run = _scripts.prepare(script, arguments)
    own_descriptors.add(0)  # Nothing else will want this command's input.

    def run_to_its_exit() -> object:
        try:
            return run()
        except SystemExit as end:
            if end.code:
                raise
            return end  # its frames hold the script's arrays

    names = "costliest_first", "past_reads", "sandbox", "network"
    for_explain = {name: given.pop(name) for name in names}
    with contextlib.ExitStack() as stack:
        if not for_explain["sandbox"]:  # No thread or program of the script's may start workers.
            stack.enter_context(dry_run.explaining(dry_run.Scope(explains=True), True))
        stack.enter_context(sk.Mesh(**given, dry_run=True, sandbox=False))
        stack.enter_context(contextlib.redirect_stdout(sys.stderr))
        try:
            explanation = sk.explain(run_to_its_exit, **for_explain, show=False)
        except Exception as error:
            _scripts.report(error)
            return 1
    print(explanation.why(why) if why else explanation.text(top))
    may_go_on = for_explain["sandbox"] and not (for_explain["network"] or explanation.refused)
    if may_go_on and any(READ in note for note in explanation.notes):
        print("--past-reads gives the script zeros there, and goes on.", file=sys.stderr)
    if is_over := explanation.peak_bytes > (given["memory_limit"] or math.inf):
        print("The peak is over --memory-limit.", file=sys.stderr)
    return int(explanation.refused or is_over)
