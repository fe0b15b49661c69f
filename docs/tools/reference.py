"""Fills in the lists of functions, commands, limits and benchmarks, so that none is left out."""

import ast
import inspect
import re
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

import skerry as sk
from skerry.tools import cli
from skerry.tools.cli import store

DOCS = Path(__file__).parents[1]
# By the name of the module that defines them. Any other module's name is its own title.
TITLES = {
    "applying": "manipulation",
    "averages": "statistics",
    "comparing": "elementwise",
    "editing": "indexing",
    "histograms": "counting",
    "making": "creation",
    "nans": "statistics that skip NaN",
    "padding": "manipulation",
    "quantiles": "statistics",
    "subscripts": "indexing",
    "taking": "indexing",
}


def sections():
    """The functions that docs/api.md does not describe."""
    own = re.findall(r":: skerry\.(\w+)", (DOCS / "api.md").read_text())
    found = defaultdict(list)
    for name in dir(sk):
        if name[0] != "_" and name not in own and inspect.isfunction(x := getattr(sk, name)):
            if "skerry" not in x.__module__:
                continue  # NumPy's own, such as `issubdtype`
            module = x.__module__.rpartition(".")[2]
            title = TITLES.get(module, module)
            found[title[0].upper() + title[1:]].append(name)
    yield from ((title, sk, names) for title, names in sorted(found.items()))
    for module in (sk.linalg, sk.fft, sk.random, sk.lib.stride_tricks):
        names = [name for name, _ in inspect.getmembers(module, inspect.isfunction)]
        public = [name for name in names if name in getattr(module, "__all__", names)]
        yield f"`{module.__name__.replace('skerry.api', 'sk')}`", module, public


def add_commands(app, page, source):
    if page != "docs/commands":
        return
    actions = [f"store {name}" for name in store.main.commands]
    for name in sorted([*cli.commands.list_commands(None), *actions]):
        command = sys.executable, "-m", "skerry", *name.split(), "--help"
        text = subprocess.check_output(command, text=True)
        source[0] += f"\n## skerry {name}\n\n```text\n{text}```\n"


def add_functions(app, page, source):
    if page != "docs/api-numpy":
        return
    for title, module, names in sections():
        lines = [f"\n## {title}\n", "```{eval-rst}", f".. currentmodule:: {module.__name__}\n"]
        lines += [f".. autofunction:: {name}" for name in names]
        if module is sk.random:
            lines.append(".. autoclass:: Generator\n   :members:\n   :undoc-members:")
        source[0] += "\n".join([*lines, "```\n"])


def add_limits(app, page, source):
    """The last section of each page that ends with its limits, under that page's title."""
    if page != "docs/limits":
        return
    for path in sorted(DOCS.glob("*.md")):
        text = path.read_text()
        if limits := re.search(r"(?ms)^## (?:Known l|L)imits\n(.*?)(?=^## |\Z)", text):
            title = re.search(r"(?m)^# (.*)", text)[1]
            body = limits[1].replace("](#", f"]({path.name}#")
            source[0] += f"\n## {title}\n{body}\nFrom [{title}]({path.name}).\n"


def add_benchmarks(app, page, source):
    if page != "docs/benchmarks":
        return
    source[0] += "\n| Script | What it is |\n|---|---|\n"
    top = DOCS.parent / "benchmarks"
    folders = top, top / "analyses", top / "cluster", top / "micro"
    for path in (x for folder in folders for x in sorted(folder.glob("*.py"))):
        summary = ast.get_docstring(ast.parse(path.read_text())).partition("\n\n")[0]
        source[0] += f"| `{path.relative_to(top)}` | {' '.join(summary.split())} |\n"


def require_docstring(app, what, name, obj, options, lines):
    if not any(lines):
        raise ValueError(f"{name} is public, and has no docstring")


def setup(app):
    for addition in (add_benchmarks, add_commands, add_functions, add_limits):
        app.connect("source-read", addition)
    app.connect("autodoc-process-docstring", require_docstring)
