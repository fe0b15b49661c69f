"""Writes docs/rules.md from the code. Run it with `make docs`."""

import inspect
from collections import defaultdict
from pathlib import Path

import skerry.api as sk  # unlike `skerry`, this loads every rule at once
from skerry.plan.operation import RULES
from skerry.plan.partials import PASSES

PAGE = Path(__file__).with_name("rules.md")
KINDS = {"b": "booleans", "i": "integers", "f": "floats", "c": "complex"}
EXAMPLES = [
    *("x + 1", "x + x.T", "x.T", "x[1:]", "x.reshape(-1)", "sk.roll(x, 1, 0)"),
    *("x.sum(0)", "x.max()", "x.sum() + 1", "x.sum(0) + x.sum(0)", "x.cumsum(0)"),
    *("sk.sort(x, axis=1)", "tall.T @ tall", "tall @ small", "x @ x"),
]
TEMPLATE = """\
# The rules

<!-- Written by docs/write_rules.py. Do not edit: run `make docs`. -->

[Placements](placements.md) explains how rules become plans. Operations that are not named here
are built from those that are, or are algorithms of their own.

| Rule | Defined in | Covers |
|---|---|---|
{rules}

## Where a partial stays unreduced

Any other operation reduces it first. So does any of these, if it would change the dtype. Slices,
reshapes, roll and concat keep a partial too, when all their operands wait for the same reduction.

| Operation | Partial | Dtypes | Partial operands |
|---|---|---|---|
{passes}

## Examples

On a 2x4 mesh. `x` is 4096 by 4096 and `(Shard(0), Shard(1))`; `tall` is 1,000,000 by 8 and
`(Shard(0), Shard(0))`; `small` is 8 by 8 and replicated.

| Expression | Placements of the result | Data sent |
|---|---|---|
{examples}
"""


def rules():
    for name, rule in sorted(RULES.items(), key=lambda item: (item[1].__module__, item[0])):
        summary = " ".join((inspect.getdoc(rule) or "").split("\n\n")[0].split())
        yield f"| `{name}` | `{rule.__module__.removeprefix('skerry.')}` | {summary} |"


def passes():
    monoids = defaultdict(list)
    for (operation, monoid), passage in PASSES.items():
        monoids[operation, passage].append(monoid)
    for (operation, passage), own in monoids.items():
        kinds = ", ".join(text for kind, text in KINDS.items() if kind in passage.kinds)
        operands = "just one" if passage.alone else "all"
        yield f"| `{operation}` | {', '.join(own)} | {kinds} | {operands} |"


def examples():
    with sk.Mesh((2, 4), dry_run=True) as mesh:
        names = {
            "sk": sk,
            "x": sk.ones((4096, 4096), placements=(sk.Shard(0), sk.Shard(1))),
            "tall": sk.ones((10**6, 8), placements=(sk.Shard(0), sk.Shard(0))),
            "small": sk.ones((8, 8)),
        }
        for text in EXAMPLES:
            before, result = mesh.stats().bytes_moved, eval(text, names)
            share = (mesh.stats().bytes_moved - before) / names["x"].nbytes
            sent = "none" if not share else "under 1% of `x`" if share < 0.01 else "whole shards"
            yield f"| `{text}` | `{result.placements}` | {sent} |"


def page():
    return TEMPLATE.format(**{f.__name__: "\n".join(f()) for f in (rules, passes, examples)})


if __name__ == "__main__":
    PAGE.write_text(page())
