"""The order of stages."""

from tests.driver.passes.support import SHARD, planned, stored


def test_other_readers_go_before_a_stage_that_could_write_over_their_operand(dry):
    x = stored(dry)
    y = x * 2
    gram = x[:, :200].T @ x[:, :200]
    del x
    assert planned(dry, y, gram).peak < SHARD / 2
