"""Writes docs/rules.md from the code. Run it with `make docs`."""

import contextlib
import importlib
import inspect
import pkgutil
import warnings
from collections import defaultdict
from pathlib import Path

import skerry as sk
from skerry import ops
from skerry.driver import hooks
from skerry.plan.operation import RULES
from skerry.plan.partials import PASSES
from skerry.tools.checking.checker import POLICIES
from tests.ops.rules.calls import CALLED, WITHOUT_RULES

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

[Placements](placements.md) explains how rules become plans, and [Adding an
operation](adding-an-operation.md) how to write one. Every public function is one of these rules, or
is built from them.

| Rule | Defined in | Covers |
|---|---|---|
{rules}

## The rules of each function

These are the rules that were applied when each function was called on sharded arrays, with both
ordinary and very low thresholds. Other arguments may add a cast (`elementwise`), an upload
(`creation`) or the reduction of a partial (`resolution`). Methods and operators are the functions
of the same name.

| Rules | Functions |
|---|---|
{functions}

These need none. They look only at shapes and dtypes, or are ways in and out: {without_rules}.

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
    for module in pkgutil.walk_packages(ops.__path__, "skerry.ops."):
        importlib.import_module(module.name)
    for name, rule in sorted(RULES.items(), key=lambda item: (item[1].__module__, item[0])):
        summary = " ".join((inspect.getdoc(rule) or "").split("\n\n")[0].split())
        yield f"| `{name}` | `{rule.__module__.removeprefix('skerry.')}` | {summary} |"


def functions():
    used = defaultdict(set)
    with sk.Mesh(3, shard_above=0) as mesh, warnings.catch_warnings(action="ignore"):
        for case in CALLED:
            used[case.name.partition(":")[0]] |= _rules_of(case, mesh)
    alike = defaultdict(list)
    for name, own in sorted(used.items()):
        alike[tuple(sorted(own))].append(name)
    for own, names in sorted(alike.items(), key=lambda item: (len(item[0]), item[0])):
        assert own, f"{names} used no rule"
        yield f"| {_listed(own)} | {_listed(names)} |"


def _rules_of(case, mesh):
    plans = []

    def watched(function):
        def call(*args, **kwargs):
            with hooks.setting(hooks.on_plan, lambda plan, _: plans.append(plan)):
                found = function(*args, **kwargs)
                getattr(found, "placements", None)  # windows are not planned until they are needed
            return watched(found) if callable(found) else found

        return call

    for mesh._program.policy in (POLICIES[0], POLICIES[-1]):
        with contextlib.suppress(sk.PlanError):
            case.function(sk, *map(sk.asarray, case.examples), wrap=watched)
    return {decision.rule for plan in plans for decision in plan.decisions}


def without_rules():
    yield _listed(sorted(WITHOUT_RULES))


def _listed(names):
    return ", ".join(f"`{name}`" for name in names)


def passes():
    monoids = defaultdict(list)
    for (operation, monoid), linearity in PASSES.items():
        monoids[operation, linearity].append(monoid)
    for (operation, linearity), own in monoids.items():
        kinds = ", ".join(text for kind, text in KINDS.items() if kind in linearity.kinds)
        operands = "just one" if linearity.alone else "all"
        yield f"| `{operation}` | {', '.join(own)} | {kinds} | {operands} |"


def examples():
    with sk.Mesh((2, 4), dry_run=True, sandbox=False) as mesh:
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
    parts = functions, without_rules, rules, passes, examples
    return TEMPLATE.format(**{part.__name__: "\n".join(part()) for part in parts})


if __name__ == "__main__":
    PAGE.write_text(page())
