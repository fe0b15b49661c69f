import math
import zlib

import pytest

from skerry.plan.operation import RULES
from skerry.tools.checking.checker import Checker
from tests.rules.cases import CASES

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


def test_no_rule_is_registered_without_a_case(meshes):
    with meshes((3,)).as_default() as mesh:
        checker = Checker(mesh, seed=0)
        for case in sorted(CASES, key=lambda case: case.costly) * 6:
            if checker.rules != set(RULES):
                checker.check(case, most=1, most_plans=1)
    assert checker.rules == set(RULES)
