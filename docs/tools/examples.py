"""Runs the examples of one Markdown page, in the current folder. See docs/writing-docs.md."""

import contextlib
import doctest
import io
import math
import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import numpy as np

import skerry as sk
from skerry.driver import dry_run

BLOCK = re.compile(
    r"^<!-- python\n(?P<hidden>.*?)^-->"
    r"|^(?:<!-- (?P<mark>file|not run): (?P<value>[^\n]*) -->\s*)?"
    r"```(?P<language>[^\n]*)\n(?P<text>.*?)^```",
    re.DOTALL | re.MULTILINE,
)
LOOSELY = doctest.ELLIPSIS | doctest.NORMALIZE_WHITESPACE
MOST_WORKERS = 12


def shrink_meshes():
    """A mesh that would need a cluster becomes a small local one, with its store in this folder."""
    start, begin = sk.Mesh.__init__, sk.init_store
    begin("store")

    def small(mesh, shape, *, cluster=None, spares=0, **options):
        is_dry = options.get("dry_run") or dry_run.explanation()
        if not is_dry and math.prod(np.atleast_1d(shape)) > MOST_WORKERS:
            shape = (2, 3, 1, 1)[: np.size(shape)]
        if cluster or options.get("store"):
            options["store"] = Path("store").absolute().as_uri()
        start(mesh, shape, **options)

    sk.Mesh.__init__, sk.init_store = small, lambda _: begin("store")


def execute(code, where, names, expected):
    """If a page shows what the code prints or raises, it must do so."""
    with contextlib.redirect_stdout(io.StringIO()) as printed:
        try:
            exec(compile(code, where, "exec"), names)
        except Exception as error:
            if expected is None:
                raise
            print(f"{type(error).__name__}: {error}")
    got = printed.getvalue()
    if expected is not None and not doctest.OutputChecker().check_output(expected, got, LOOSELY):
        sys.exit(f"{where} should give\n{expected}but gives\n{got}")


def run(page):
    text, names, files = page.read_text(), {"np": np, "sk": sk}, set()
    blocks = list(BLOCK.finditer(text))
    for block, after in zip(blocks, [*blocks[1:], None]):
        where = f"{page.name}, at line {text.count(os.linesep, 0, block.start()) + 1}"
        if block["mark"] == "file":
            Path(block["value"]).write_text(block["text"])
            files.add(block["value"])
        elif block["mark"]:
            continue
        elif block["hidden"] or block["language"] == "python":
            expected = after["text"] if after and after["language"] == "output" else None
            execute(block["hidden"] or block["text"], where, names, expected)
        else:
            for words in map(shlex.split, re.findall(r"(?m)^\$ (skerry .*)", block["text"])):
                if files.intersection(words):
                    subprocess.run([sys.executable, "-m", *words], check=True)


if __name__ == "__main__":
    sys.path[0] = os.getcwd()
    shrink_meshes()
    with sk.Mesh((2, 3), store="store"):
        run(Path(sys.argv[1]))
