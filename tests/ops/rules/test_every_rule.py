import inspect
import itertools
import math
import zlib

import numpy as np
import pytest

from skerry.layout import Layout, Spec
from skerry.ops.reductions import Combine
from skerry.plan.kernel import Kernel
from skerry.plan.operation import RULES
from skerry.plan.steps import Compute
from skerry.tools.checking.checker import Checker
from skerry.tools.checking.footprints import check_footprint
from tests.ops.rules.calls import CALLED, WITHOUT_RULES, public_functions
from tests.ops.rules.cases import CASES

# How many settings, of dtype and input placements, each case gets on each mesh in `make rules`.
THOROUGH = {(1,): math.inf, (3,): math.inf, (2, 3): 400, (1, 4): 100, (2, 2, 2): 40}
# In `make test`, each case runs on the first two meshes, and a cheap one on one of the others too.
QUICK = {(3,): 2, (2, 3): 1, (1,): 1, (1, 4): 1, (2, 2, 2): 1}


def pytest_generate_tests(metafunc):
    if "case" in metafunc.fixturenames:
        long = metafunc.config.getoption("--thorough")
        pairs = [
            pytest.param(shape, case, id=f"{shape}-{case.name}")
            for case in CASES
            for shape in (THOROUGH if long else _quick_shapes(case))
        ]
        metafunc.parametrize(("shape", "case"), pairs)


def _quick_shapes(case):
    first, second, *others = QUICK
    return [first, second] if case.costly else [first, second, others[_seed(case) % len(others)]]


def _seed(case):
    return zlib.crc32(case.name.encode())


def test_every_plan_matches_numpy(meshes, thorough, shape, case):
    with meshes(shape).as_default() as mesh:
        checker = Checker(mesh, seed=[_seed(case), *shape])
        if thorough:
            checker.check(case, THOROUGH[shape])
        elif case.costly:
            checker.check(case, QUICK[shape], most_plans=1)
        else:  # the count of plans is a power of the count of mesh axes
            checker.check(case, QUICK[shape], most_plans=math.inf if len(shape) == 1 else 2)


@pytest.mark.parametrize("call", CALLED, ids=lambda call: call.name)
def test_every_public_function_matches_numpy(meshes, thorough, call):
    for shape in [(3,), (2, 3)] if thorough else [((3,), (2, 3))[_seed(call) % 2]]:
        with meshes(shape).as_default() as mesh:
            Checker(mesh, _seed(call)).check(call, *((12, 8) if thorough else (1, 1)))


def test_no_public_function_is_left_out():
    called = {case.name.partition(":")[0] for case in CALLED}
    assert called | {*WITHOUT_RULES} == {*public_functions()}


# The kinds of candidate that each rule offers, where it has more than one. Every other has one.
WAYS = {
    "scan": {"carried scan", "labels"},
    "sort": {"sort by buckets", "labels"},
    "quantiles": {"quantiles by selection", "labels"},
    "look_up": {"look up by asking", "labels"},
    "gather": {"gather from a copy", "gather from whole lines", "gather"},
    "scatter": {"scatter into copies", "scatter"},
    "group_reduction": {"groups where they start", "touched groups", "labels"},
}


def kernels_with_footprints(base=Kernel):
    for kind in base.__subclasses__():
        yield from kernels_with_footprints(kind)
        if kind.footprint is not Kernel.footprint and not inspect.isabstract(kind):
            yield kind


def pieced_totals():
    """No rule makes this kernel. The scheduler does, to join the totals of two stretches."""
    for monoid, dtype in itertools.product(["sum", "prod", "min", "max"], ["f4", "f8", "i8"]):
        spec = Spec(Layout.replicated((3,), (5, 7)), np.dtype(dtype))
        step = Compute(Combine(monoid), (spec,))
        assert check_footprint(np.random.default_rng(0), step, [spec, spec], ())
    return {Combine}


@pytest.mark.early
@pytest.mark.timeout(900)  # It runs every case six times, beside all the other tests.
def test_every_rule_and_every_kind_of_candidate_is_forced(meshes):
    wanted, forced = {(rule, way) for rule, own in WAYS.items() for way in own}, set()
    pieced = pieced_totals()
    cases = [*CASES, *(call for call in CALLED if call.name.startswith("take_along_axis"))]
    with meshes((3,)).as_default() as mesh:
        for seed in range(60):
            used = []
            for case in cases:
                (checker := Checker(mesh, seed)).check(case, most=1, most_plans=1 + bool(seed))
                used.append(checker.rules)
                forced |= checker.ways
                pieced |= set(map(type, checker.footprints))
            # Some ways need particular placements, so the cases of their rules are tried again.
            missing = {rule for rule, _ in wanted - forced}
            unused = set(RULES) - {rule for rule, _ in forced}
            cases = [
                case for case, own in zip(cases, used) if own & missing or (unused and seed < 5)
            ]
    assert not unused and not wanted - forced
    assert pieced == {*kernels_with_footprints()}
    single = [rule for rule, way in forced if rule not in WAYS and "panels" not in way]
    assert len(single) == len(set(single)), "a rule has kinds of candidate that WAYS does not list"
