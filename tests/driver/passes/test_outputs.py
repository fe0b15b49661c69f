"""Which live values a batch computes."""

import skerry as sk
from skerry.plan.stages import Stage
from tests.driver.passes.support import SHAPE, SHARD, archive, planned, steps, stored


def test_goals_leave_out_views_and_what_has_been_dropped(dry):
    x = stored(dry)
    views = [x.T, x[1:], sk.broadcast_to(x, (2, *SHAPE)), sk.ones(SHAPE)]
    sk.exp(x)
    assert not planned(dry).instructions
    views.append(sk.exp(x))
    assert len(planned(dry).kept) == 1


def test_a_file_is_not_read_until_something_needs_it(dry, tmp_path):
    x = archive(tmp_path, SHAPE, (64, 2048))
    mean, most = x.mean(axis=0), x.max(axis=0)
    del x
    assert not planned(dry).instructions
    (stage,) = [x for x in steps(planned(dry, mean), Stage) if x.decoded]
    assert len(stage.results) == 2, f"{most.shape} did not share the pass"


def test_a_saved_array_is_loaded_whole_only_if_most_of_it_is_needed(tmp_path):
    with sk.Mesh(4, dry_run=True, sandbox=False, past_writes=True, store=tmp_path) as mesh:
        sk.save(stored(mesh), "x")
        x = sk.load("x")
        assert not planned(mesh).instructions
        assert planned(mesh, x[:8, :8].copy()).peak < SHARD / 2
        assert len(planned(mesh, x.sum()).kept) == 2
