"""A stage keeps its best form at sizes that no test could run, and on any number of cores."""

import numpy as np
import pytest
import reanalysis

import skerry as sk
from skerry.plan.stages import Stage
from skerry.worker.stages import boxes, forms
from skerry.worker.stages.passes import Map, Product, Reduction

MESH, RANK = (16, 32), 33


def largest_stage(program):
    """Of those that a program makes of the main job's inputs at 3 TB."""
    steps = []
    with sk.Mesh(MESH, dry_run=True, sandbox=False, memory_limit="7 GiB", spill=False) as mesh:
        inputs = reanalysis.inputs(sk, "tidewell", 0)
        mesh.wait()
        mesh._program.counted = lambda _, made: steps.extend(x.step for x in made.instructions)
        results = program(inputs.pop("ensemble"), **inputs)
        mesh.wait()
        del results
    return max((x for x in steps if type(x) is Stage), key=lambda x: len(x.members))


@pytest.fixture(scope="module")
def stencils():
    def program(t, u, v, ocean, **_):
        for _ in range(3):
            t = reanalysis.forecast(sk, t, u, v, ocean)
        return t

    return largest_stage(program)


@pytest.fixture(scope="module")
def mixing():
    def program(t, **_):
        mean = t.mean(0, keepdims=True)
        t = mean + (sk.asarray(np.ones((50, 50))) @ (t - mean).reshape(50, -1)).reshape(t.shape)
        return t, t.max((1, 2, 3))

    return largest_stage(program)


@pytest.mark.parametrize("cores", [1, 2, 16])
def test_a_large_halo_does_not_keep_planes_from_being_written_in_place(stencils, cores):
    form = forms.wide(stencils, RANK, stencils.extents, cores)
    assert form
    assert list(map(type, form.lowered.calls)) == [Map] * 3
    assert len(form.lowered.parts) > cores or cores == 1, "a thread could not help another"


def test_each_step_of_a_stencil_prefetches_one_array(stencils):
    form = forms.wide(stencils, RANK, stencils.extents, 1)
    passes = zip(form.lowered.calls, form._swept.requests[1:], strict=True)
    blocks = [[call.main(k).block for k in request.nest.fetched] for call, request in passes]
    assert len({block for (block,) in blocks}) == 3


def test_each_step_of_a_stencil_takes_whole_rows(stencils):
    form = forms.wide(stencils, RANK, stencils.extents, 1)
    for call in form.lowered.calls:
        rows = {cell.sides[-1] for cell in call.cells(call.loops(), None)}
        assert rows == {(0, call.shape[-1])}


def test_a_product_finishes_the_formula_that_reads_it(mixing):
    calls = forms.form(mixing, RANK, mixing.extents, 1, frozenset()).lowered.calls
    assert list(map(type, calls[-2:])) == [Product, Reduction]
    assert [line.name for line in calls[-3].lines if line.name != "leaf"] == ["subtract"]


@pytest.mark.parametrize("cores", [1, 2, 8, 32])
def test_a_maximum_stays_in_its_sweep_on_more_cores(mixing, cores):
    form = forms.form(mixing, RANK, mixing.extents, cores, frozenset())
    assert [len(program) for program in form._swept._programs.values()] == [1]
    assert len(form.shares(form._swept)) == cores


@pytest.mark.parametrize("looks", [0, 20])
def test_lowering_can_be_given_up_and_begun_again(stencils, looks):
    forms.form.cache_clear()
    forms._boxes.cache_clear()
    given = stencils, RANK, stencils.extents, 1, frozenset()
    answers = iter([False] * looks + [True])
    with pytest.raises(InterruptedError), boxes.stopping_if(answers.__next__):
        forms.form(*given)
    assert forms.form(*given).lowered.calls
