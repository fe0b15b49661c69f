"""The order of stages."""

import skerry as sk
from tests.driver.passes.support import SHAPE, SHARD, planned, stored


def test_other_readers_go_before_a_stage_that_could_write_over_their_operand(dry):
    x = stored(dry)
    y = x * 2
    gram = x[:, :200].T @ x[:, :200]
    del x
    assert planned(dry, y, gram).peak < SHARD / 2


def test_variables_take_turns_in_memory_if_they_do_not_fit_together():
    with sk.Mesh(
        4, dry_run=True, sandbox=False, memory_limit=int(2.5 * SHARD), spill=False
    ) as mesh:
        rng = sk.random.default_rng(0)
        with mesh._program.lock:
            fields = [sk.sort(rng.random(SHAPE), axis=0) for _ in range(4)]
            means = [x.mean() for x in fields]
            spreads = [abs(x - mean).max() for x, mean in zip(fields, means)]
            del fields, means
            sk.stack(spreads).persist()
