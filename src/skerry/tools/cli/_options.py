"""Options and habits that several subcommands share."""

import argparse
import importlib.util
import signal
from pathlib import Path

from skerry.cluster.remote import secret
from skerry.units import parse_bytes


def add_secret_file(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--secret-file",
        type=Path,
        default=secret.location(),
        metavar="FILE",
        help=f"the cluster's secret (default: ${secret.VARIABLE}, or ~/.skerry/secret)",
    )


def positive(text: str) -> int:
    if not text.isdigit() or not int(text):
        raise argparse.ArgumentTypeError(f"{text!r} is not a whole number above 0")
    return int(text)


def port(text: str) -> int:
    if not text.isdigit() or int(text) >= 2**16:
        raise argparse.ArgumentTypeError(f"{text!r} is not a port, from 0 to 65535")
    return int(text)


def size(text: str) -> int:
    try:
        return parse_bytes(text)
    except ValueError:
        raise argparse.ArgumentTypeError(f"{text!r} is not a size such as 64G") from None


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
