"""Rules are the only way from the public functions to the workers."""

import ast
import graphlib
from pathlib import Path

import grimp
import pytest

import skerry as sk

SOURCE = Path(sk.__file__).parent
ISSUING = {"emit", "tell", "ask", "compute"}
LAYOUTS = {"Layout", "Dim", "Factor", "DimMap", "Spec", "default_layout", "scattered", "spread"}
RECUTTING = {"dims", "cuts", "with_dim", "with_dims", "with_partial", "rebalanced"}


def nodes(*packages):
    for package in packages:
        for path in (SOURCE / package).rglob("*.py"):
            for node in ast.walk(ast.parse(path.read_text())):
                yield f"{path.relative_to(SOURCE)}:{getattr(node, 'lineno', 0)}", node


def calls(*packages):
    """Where each call is, and its function's dotted name."""
    found = ((at, node) for at, node in nodes(*packages) if isinstance(node, ast.Call))
    return [(at, ast.unparse(node.func).split(".")) for at, node in found]


def test_only_the_driver_issues_instructions():
    outside = calls("api", "io", "cluster", "ops", "worker", "net", "plan", "layout")
    programs = [(at, name[-1]) for at, name in outside if "program" in "".join(name[-2:-1])]
    programs += [(at, name[-1]) for at, name in outside if name[0] == "running()"]
    assert not [at for at, method in programs if method in {*ISSUING, "run"}]
    assert not [at for at, name in outside + calls("tools") if name[-1] == "emit"]


def test_the_api_builds_no_layout_and_no_step():
    assert not [at for at, name in calls("api") if LAYOUTS & {*name}]
    for at, node in nodes("api"):
        if isinstance(node, ast.Attribute) and ast.unparse(node.value).endswith("layout"):
            assert node.attr not in RECUTTING, at
        if isinstance(node, ast.ImportFrom):
            assert node.module not in ("skerry.plan.steps", "skerry.plan.exchange"), at


@pytest.mark.parametrize("shape", [(16, 32), (32, 32)])
def test_large_is_judged_against_the_shards(shape):
    """The partial is 99 MiB, and to avoid it would be to move 700 GiB."""
    with sk.Mesh(shape, dry_run=True, sandbox=False) as mesh:
        x = sk.zeros((7300, 3600, 7200), sk.float32, placements=[sk.Shard(0)] * 2)
        assert x.sum(axis=0).placements == (sk.Partial("sum"),) * 2
        mean = x.mean(axis=0)
        assert mean.nbytes < mesh.stats().bytes_moved < x.nbytes / 5


def test_no_modules_import_each_other():
    graph = grimp.build_graph("skerry", exclude_type_checking_imports=True, cache_dir=None)
    graphlib.TopologicalSorter(
        {n: graph.find_modules_directly_imported_by(n) for n in graph.modules}
    ).prepare()
