"""The verifier must be able to fail."""

import pytest

import skerry as sk
from skerry.driver.passes import building, printing, schedule
from skerry.driver.passes.terms import in_order
from tests.driver.passes.support import batch_of, stored
from tests.support import verifier


def test_a_value_that_is_dropped_too_soon_is_caught(dry):
    x = stored(dry)
    y = sk.exp(x).sum(axis=0)
    batch = batch_of(dry, y)
    sound = schedule.schedule(batch)
    verifier.verify("liveness", batch, sound)
    first, *rest = sound.instructions
    unsound = sound._replace(instructions=[first._replace(drops=first.operands), *rest])
    with pytest.raises(AssertionError, match="drops a value that is to be kept"):
        verifier.verify("liveness", batch, unsound)


def test_an_operand_that_is_cut_otherwise_is_caught(dry):
    x = stored(dry)
    y, z = x + x, x[1:] * 2
    terms = in_order(building.build(batch := batch_of(dry, y, z)))
    add, shorter = (next(t for t in terms if t.step.title == n) for n in ("add", "local"))
    assert "= add(%0, %0)" in printing.format_terms(terms)
    verifier.verify("building", batch, terms)
    shorter.operands[0], add.results = add, shorter.results
    with pytest.raises(AssertionError, match="after the pass 'building'"):
        verifier.verify("building", batch, terms)
