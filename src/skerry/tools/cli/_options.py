"""Options and habits that several subcommands share."""

import functools
import importlib.util
import os
import signal
from pathlib import Path

import click

from skerry.cluster.remote import secret
from skerry.units import parse_bytes

option = functools.partial(click.option, show_default=True)
count = functools.partial(option, type=click.IntRange(min=1), metavar="N")
size = functools.partial(option, type=parse_bytes, metavar="SIZE")
port = functools.partial(option, type=click.IntRange(0, 2**16 - 1), metavar="PORT")


def _use_secret(context: click.Context, _: click.Parameter, path: str | None) -> None:
    """Every process that we start finds the file by this variable too."""
    if path:
        os.environ[secret.VARIABLE] = os.path.abspath(path)


secret_file = option(
    "--secret-file",
    metavar="FILE",
    callback=_use_secret,
    expose_value=False,
    help=f"The cluster's secret. By default, ${secret.VARIABLE} or ~/.skerry/secret.",
)
data = option(
    "--data",
    required=True,
    multiple=True,
    type=Path,
    metavar="DIR",
    help="For saved arrays, on a local drive. Repeat it for more, with the same one first.",
)
rack = option(
    "--rack",
    metavar="NAME",
    help="Machines that may fail together share it, and copies are kept apart. By default, the "
    "switch in Slurm's topology, if there is one; `slurm` insists on that.",
)
repair_after = option(
    "--repair-after",
    default=60.0,
    metavar="SECONDS",
    help="How long a machine may be away before its saved chunks are copied anew.",
)


def require_ray() -> None:
    if not importlib.util.find_spec("ray"):
        raise ValueError('a cluster needs Ray: pip install "skerry[ray]"')


def exit_on_signals() -> None:
    """End through `finally` blocks, which a second signal cannot then cut short."""
    endings = signal.SIGINT, signal.SIGTERM, signal.SIGHUP

    def leave(*_: object) -> None:
        for ending in endings:
            signal.signal(ending, signal.SIG_IGN)
        raise SystemExit(0)

    for ending in endings:
        if ending != signal.SIGHUP or signal.getsignal(ending) != signal.SIG_IGN:  # as under nohup
            signal.signal(ending, leave)
