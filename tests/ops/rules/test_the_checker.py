"""The checker is only worth having if it can fail, and if it reaches the rare plans."""

import dataclasses
from unittest import mock

import pytest

from skerry.ops import reductions, scans, views
from skerry.ops.blockwise import Blockwise
from skerry.ops.reductions import Reduce
from skerry.plan.kernel import Footprint
from skerry.plan.partials import PASSES, Linearity
from skerry.tools.checking.checker import Checker
from tests.ops.rules.cases import CASES

NAMED = {case.name: case for case in CASES}


def passing(operation, monoid, kinds, alone=False):
    return mock.patch.dict(PASSES, {(operation, monoid): Linearity(kinds, alone)})


def altered(family, name, change):
    """A signature rule with some fields replaced."""
    rule = getattr(family, name)

    def wrong(*arguments):
        found = rule(*arguments)
        return dataclasses.replace(found, **change(found))

    return mock.patch.object(family, name, wrong)


def rolled_too_far():
    rule = views.rolling
    return mock.patch.object(
        views, "rolling", lambda xs, policy, shifts: rule(xs, policy, tuple(n + 1 for n in shifts))
    )


def all_mapped(found):
    labels = (tuple(range(len(found.inputs[0]))),)
    return {"inputs": labels, "outputs": labels}


FAULTS = {
    "a partial let through + 1": ("plus one", passing("add", "sum", "if", alone=True)),
    "a partial added to a replica": ("add", passing("add", "sum", "if", alone=True)),
    "two partials multiplied": ("multiply", passing("multiply", "sum", "if")),
    "a float partial scaled": ("times infinity", passing("multiply", "sum", "f", alone=True)),
    "a maximum negated": ("negative", passing("negative", "max", "if")),
    "a max before a pending sum": ("max over 1", passing("max", "sum", "if")),
    "maxima added up": (
        "max over 1",
        altered(reductions, "reduction", lambda _: {"monoid": "sum"}),
    ),
    "a reduction by the wrong kernel": (
        "min over 1",
        altered(
            reductions, "reduction", lambda found: {"kernel": Reduce("max", found.kernel.axes)}
        ),
    ),
    "a split line scanned in pieces": ("cumulative sum", altered(scans, "line_scan", all_mapped)),
    "a roll that is off by one": ("roll", rolled_too_far()),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_a_planted_fault_is_caught(meshes, fault):
    case, planted = FAULTS[fault]
    with meshes((3,)).as_default() as mesh, planted, pytest.raises(AssertionError):
        Checker(mesh, seed=0).check(NAMED[case])


def test_every_kind_of_streamed_plan_is_run(meshes):
    with meshes((3,)).as_default() as mesh:
        checker = Checker(mesh, seed=0)
        for name in ("matmul", "outer matmul", "add"):
            checker.check(NAMED[name], most=20)
    assert {"mapped panels", "reduced panels", "folding panels"} <= {way for _, way in checker.ways}


@pytest.mark.parametrize(("case", "kernel"), [("cumulative sum", scans.Scan), ("sort", Blockwise)])
def test_a_footprint_that_cuts_a_line_is_caught(meshes, case, kernel):
    def wrong(self, operands, result):
        labels = tuple(range(len(result)))
        return Footprint((labels,) * len(operands), labels)

    with (
        meshes((1,)).as_default() as mesh,
        mock.patch.object(kernel, "footprint", wrong),
        pytest.raises(AssertionError, match="other bits when it is computed alone"),
    ):
        Checker(mesh, seed=0).check(NAMED[case])
