"""The `skerry` command. Every module in this folder is the subcommand of the same name.

A module's docstring is its help. It defines `add_arguments(parser)` and `run(arguments)`, which
returns the exit code, and imports anything heavy inside `run`, so that `--help` is quick.
"""

import argparse
import logging
import pkgutil
import sys
from collections.abc import Sequence
from importlib import import_module

import skerry
from skerry.errors import MeshError, PlanError

# What the user can put right. Anything else is a bug, and deserves its traceback.
_EXPECTED = (MeshError, PlanError, OSError, ValueError)


def main(argv: Sequence[str] | None = None) -> int:
    parser = _parser()
    words = list(sys.argv[1:] if argv is None else argv)
    cut = words.index("--") if "--" in words else len(words)
    arguments, rest = parser.parse_known_args(words[:cut])
    if "script" in arguments and not any(word.startswith("-") for word in rest):
        arguments.arguments += rest + words[cut + 1 :]  # argparse takes none after an option
    elif "words" in arguments and not any(word.startswith("-") for word in rest):
        arguments.words = [*arguments.words, *rest, *words[cut + 1 :]]
    elif "script" in arguments:
        parser.error(f"unrecognized arguments: {' '.join(rest)}. The script's own go after --")
    else:
        arguments = parser.parse_args(words)
    if arguments.command is None:
        parser.print_help()
        return 2
    logging.basicConfig(format="%(asctime)s %(message)s", datefmt="%Y-%m-%d %H:%M:%S")
    logging.getLogger("skerry").setLevel(logging.INFO)
    try:
        return import_module(f"{__name__}.{arguments.command}").run(arguments) or 0
    except _EXPECTED as error:
        print(f"skerry {arguments.command}: {error}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        return 130


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="skerry",
        description="NumPy code on arrays far too big for one machine.",
        epilog="`skerry COMMAND --help` describes each command.",
    )
    parser.add_argument("--version", action="version", version=f"skerry {skerry.__version__}")
    commands = parser.add_subparsers(dest="command", metavar="COMMAND", title="commands")
    for name in sorted(m.name for m in pkgutil.iter_modules(__path__) if m.name[0] != "_"):
        module = import_module(f"{__name__}.{name}")
        text = module.__doc__ or ""
        command = commands.add_parser(
            name,
            help=text.partition("\n")[0],
            description=text,
            formatter_class=argparse.RawDescriptionHelpFormatter,
        )
        module.add_arguments(command)
    return parser
