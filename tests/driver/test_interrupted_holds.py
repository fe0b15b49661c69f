"""Ctrl-C as a new value takes hold of its operands leaves none of them held."""

import contextlib
import gc
import itertools
from functools import partial
from types import SimpleNamespace

import skerry as sk
from skerry.driver.program.graph import Graph, Node, Value
from tests.support.programs.accidents import _at_each_moment


def test_ctrl_c_as_a_value_is_made_keeps_no_array_alive(request):
    gc.disable()  # A finaliser could take the interrupt.
    request.addfinalizer(gc.enable)
    with sk.Mesh(1, dry_run=True, sandbox=False):
        step = sk.ones(8)._get().node.step

    def interrupt(moments, at):
        if next(moments) == at:
            raise KeyboardInterrupt

    for at in itertools.count():
        program, moments = SimpleNamespace(graph=(graph := Graph())), itertools.count()
        source = Value(program, Node(step, (), (), 0))
        graph.store(source.node, 0)
        middle = Node(step, (source.node, source.node), (), 0)
        make = partial(Value, program, Node(step, (middle, source.node), (), 0))
        with contextlib.suppress(KeyboardInterrupt):
            _at_each_moment(partial(interrupt, moments, at), make)
        graph.collect()
        assert (source.node.holds, list(graph.stored), graph.pending) == (1, [source.node], {}), at
        if next(moments) <= at:
            break
    assert at > 10
