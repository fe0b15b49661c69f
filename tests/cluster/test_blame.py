"""Which machine a recovery does without, when a link has failed."""

from types import SimpleNamespace as Stub

from skerry.cluster.failover.partitions import TIME_TO_DOUBT, Partitions
from skerry.cluster.messages import Failed

AGENTS = [Stub(machine=k, name=f"n{k}", address="", workers={k: None}) for k in range(4)]


def partitions(earlier=()):
    return Partitions(AGENTS, 15, earlier, [].append)


def test_the_machine_that_reports_a_cut_is_blamed_if_all_its_links_are_silent():
    cut = Failed("cut", secondhand=True, suspect=1, ends=(0, 1))
    assert partitions().blame(cut, []) == 1
    assert partitions().blame(cut._replace(ends=(0, 1, 2)), []) == 0
    assert partitions().blame(cut, [Stub(rank=3, doubted=0)]) == 0


def test_a_link_that_broke_makes_a_suspect_only_a_second_time():
    broken = Failed("broke", secondhand=True, ends=(0, 1))
    assert (first := partitions()).blame(broken, []) is None
    assert partitions(first.ends).blame(broken._replace(ends=(2, 1)), []) == 1


def test_a_link_that_was_just_silent_excuses_a_timeout_and_nothing_else():
    cuts, late = partitions(), Failed("rank 0: local_map timed out: ...", lasting=True)
    cuts.watch(silent := [Stub(rank=0, site=0, cut=-1, doubted=1)], 1)
    assert cuts.excuse(Failed("rank 0 took 9 GiB of memory", lasting=True), silent) is None
    cuts.watch([], 1)
    assert not cuts.excuse(late, []).lasting
    cuts.watch([], TIME_TO_DOUBT)
    assert cuts.excuse(late, []) is None
