"""The counts that decide what workers keep stay right, whenever a handle is dropped."""

import numpy as np

import skerry as sk
from skerry.units import MiB


def test_an_array_that_does_not_fit_may_be_dropped_while_its_batch_leaves(monkeypatch):
    data = np.arange(1500.0 * 1500).reshape(1500, 1500)
    with sk.Mesh(2, memory_limit=16 * MiB, spill=False, shard_above=0) as mesh:
        program = mesh._program
        with program.lock:
            kept = sk.asarray(data, placements=(sk.Shard(0),))
            too_large = [kept.redistribute((sk.Shard(1),))]
            report = program._report_unfit

            def drop_and_report(*arguments):  # as the garbage collector may, at any moment
                too_large.clear()
                program.graph.collect()
                report(*arguments)

            monkeypatch.setattr(program, "_report_unfit", drop_and_report)
            mesh.wait()
            assert kept._value.node.holds == 1
            np.testing.assert_array_equal(kept.to_numpy(), data)
