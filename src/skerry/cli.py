"""The entry point of the `skerry` command."""

from skerry.tools.cli import main

__all__ = ["main"]
