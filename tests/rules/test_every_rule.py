import math
import zlib

import pytest

from skerry.rules.operation import RULES
from tests.rules.cases import CASES
from tests.support.checker import Checker

MESHES = [(1,), (3,), (2, 3), (1, 4), (2, 2, 2)]
# How many input placements `make test` draws for each case. `make rules` tries far more.
QUICK = {(1,): 3, (3,): 8, (2, 3): 3, (1, 4): 1, (2, 2, 2): 1}
THOROUGH = {(1,): math.inf, (3,): math.inf, (2, 3): 400, (1, 4): 100, (2, 2, 2): 40}


@pytest.mark.parametrize("case", CASES, ids=lambda case: case.name)
@pytest.mark.parametrize("shape", MESHES, ids=str)
def test_every_plan_matches_numpy(meshes, thorough, shape, case):
    with meshes(shape).as_default() as mesh:
        checker = Checker(mesh, seed=[zlib.crc32(case.name.encode()), *shape])
        if case.costly and not thorough:
            checker.check(case, math.ceil(QUICK[shape] / 2), every_plan=False)
        else:
            checker.check(case, (THOROUGH if thorough else QUICK)[shape])


def test_no_rule_is_registered_without_a_case(meshes):
    with meshes((3,)).as_default() as mesh:
        checker = Checker(mesh, seed=0)
        for case in CASES:
            checker.check(case, most=2, every_plan=not case.costly)
    assert checker.rules == set(RULES)
