"""The `skerry` command. Every module in this folder is the subcommand of the same name.

A module's `main` is a Click command, which may return an exit code. It is imported only when it is
asked for, so that a node does not load the array API.
"""

import logging
import pkgutil
import sys
from collections.abc import Sequence
from importlib import import_module

import click

import skerry
from skerry.errors import MeshError, PlanError

# What the user can put right. Anything else is a bug, and deserves its traceback.
_EXPECTED = (MeshError, PlanError, OSError, ValueError)


class _Modules(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return [x.name for x in pkgutil.iter_modules(__path__) if not x.name.startswith("_")]

    def get_command(self, ctx: click.Context, name: str) -> click.Command | None:
        return import_module(f"{__name__}.{name}").main if name in self.list_commands(ctx) else None


@click.group(cls=_Modules, context_settings={"help_option_names": ["-h", "--help"]})
@click.version_option(skerry.__version__, message="skerry %(version)s")
@click.pass_context
def commands(context: click.Context) -> None:
    """NumPy code on arrays far too big for one machine."""
    handler = logging.StreamHandler()
    handler.setFormatter(logging.Formatter("%(asctime)s %(message)s", "%Y-%m-%d %H:%M:%S"))
    if context.invoked_subcommand in ("run", "explain"):  # The root logger is the script's.
        handler.addFilter(lambda _: not logging.root.handlers)
        logging.getLogger("skerry").addHandler(handler)
    else:
        logging.basicConfig(handlers=[handler])
    logging.getLogger("skerry").setLevel(logging.INFO)


def main(argv: Sequence[str] | None = None) -> int:
    try:
        return commands.main(argv, "skerry", standalone_mode=False) or 0
    except click.ClickException as error:
        error.show()
        return error.exit_code
    except _EXPECTED as error:
        print(f"skerry: {error}", file=sys.stderr)
        return 1
    except click.Abort:  # Click's name for Ctrl-C
        return 130
