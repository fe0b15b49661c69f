from skerry.cluster.failover.holdups import Holdups
from skerry.cluster.messages import Reading
from skerry.worker.context import State

BLANK = Reading(*[0] * 16)._replace(state=State.WAITING)


def warnings(rank_2, others=BLANK):
    holdups, found = Holdups(deadline=12), {}
    for second in range(40):
        own = BLANK._replace(rank=2, state=State.WORKING, **rank_2(second))
        if text := holdups.warning([others._replace(rank=0), others._replace(rank=1), own]):
            found[second] = text
    return found


def test_a_rank_whose_read_gets_nowhere_is_named_once_after_a_deadline():
    ((second, text),) = warnings(lambda t: {"read": t, "filed": min(t, 3)}).items()
    assert second == 15 and "waiting for rank 2, where" in text


def test_no_rank_is_named_that_computes_or_gets_on_or_keeps_nobody_waiting():
    assert not warnings(lambda t: {"busy": t})
    assert not warnings(lambda t: {"wrote": t, "filed": t // 5})
    assert not warnings(lambda t: {"read": t}, others=BLANK._replace(state=State.WORKING))
