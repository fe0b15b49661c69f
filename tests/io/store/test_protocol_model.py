"""The commit protocol, checked exhaustively on small models. `make store` runs the larger ones."""

import itertools

import pytest

from skerry.io.store.protocol import copy_detection, manifests, records
from skerry.io.store.protocol.terms import Membership, NoQuorum, commit_id
from skerry.io.store.protocol.voter import BLANK_VOTER_STATE, VOTER_STATE, Voter
from tests.io.store import model
from tests.io.store.model import Scenario, Violation, changer, cleaner, explore, loader, saver


def two_savers(disks, **options):
    membership = model.membership_of(disks)
    return Scenario(disks, disks, (saver(membership, "9"), saver(membership, "1")), **options)


def cleaning(disks, **options):
    membership = model.membership_of(disks)
    return Scenario(
        disks, disks, (saver(membership, "9"), cleaner(membership, commit_id(2, "9"))), **options
    )


def retrying(disks, other, **options):
    membership = model.membership_of(disks)
    second = saver(membership, "1") if other == "save" else cleaner(membership, commit_id(2, "9"))
    return Scenario(disks, disks, (model.retrier(membership, "3"), second), **options)


def lifting(disks):
    membership = model.membership_of(disks)
    return Scenario(
        disks, disks, (model.retrier(membership, "3"), cleaner(membership, commit_id(5, "9")))
    )


def barring(disks, **options):
    membership = model.membership_of(disks)
    actors = model.rewriter(membership, "9", **options), cleaner(membership, commit_id(2, "9"))
    return Scenario(disks, disks, actors)


def loading(disks):
    membership = model.membership_of(disks)
    return Scenario(disks, disks, (saver(membership, "9"), loader(membership)))


def changing(disks, members, *wanted):
    actors = [changer(disks, new, nonce) for new, nonce in zip(wanted, "xy")]
    return Scenario(disks, members, (*actors, saver(disks, "9"))[:2], always_loads=False)


def choosing(members, refused=(), **facts):
    actors = model.chooser("ABC", "x", **facts), saver("ABC", "9")
    return Scenario("ABC", members, actors, always_loads=False, refused=refused)


def purging():
    actors = saver("A", "9"), saver("A", "8"), model.restorer("A", "x"), model.restorer("A", "y")
    return Scenario("A", "A", actors, always_loads=False, purged=True)


def salvaging(disks, unseated, other):
    second = saver(disks, "9") if other == "save" else model.repairer(disks, "y")
    return Scenario(disks, disks, (model.repairer(disks, "x"), second), unseated=unseated)


def meeting(unseated=""):
    """C is another store's disk, which somebody tries to take in."""
    actors = model.chooser("ABC", "x"), saver("ABC", "9")
    return Scenario("ABC", "AB", actors, rivals="CD", unseated=unseated)


def publishing(disks, **options):
    return Scenario(
        disks, disks, (model.publisher(disks, "9"), model.publisher(disks, "1")), **options
    )


SMALL = {
    "a stranger": meeting,
    "a stranger that has lost its membership": lambda: meeting("C"),
    "a save with a manifest after a crash, on 2": lambda: publishing("AB", in_turn=True),
    "a save with a manifest after a crash, on 3": lambda: publishing("ABC", in_turn=True),
    "a save after a crash, on 2": lambda: two_savers("AB", in_turn=True, snapshots=True),
    "a save after a crash, on 3": lambda: two_savers("ABC", in_turn=True),
    "two saves at once, on 2": lambda: two_savers("AB"),
    "a save and its cleaner, on 2": lambda: cleaning("AB"),
    "a second attempt and a later save, on 2": lambda: retrying(
        "AB", "save", in_turn=True, snapshots=True
    ),
    "a second attempt and a cleaner, on 2": lambda: retrying("AB", "cleaner"),
    "a save that its cleaner bars, on 2": lambda: barring("AB"),
    "a save and a refilling": lambda: changing("AB", "AB", "AB"),
    "two saves, and an only disk that loses its membership": purging,
    "a salvage and a save": lambda: salvaging("ABC", "ABC", "save"),
    "a salvage of two memberships in three, and a save": lambda: salvaging("ABC", "AB", "save"),
}
LARGE = {
    "two saves with manifests at once, on 2": lambda: publishing("AB"),
    "a save after a crash, on 3, with any past": lambda: two_savers(
        "ABC", in_turn=True, snapshots=True
    ),
    "two saves at once, on 2, with any past": lambda: two_savers("AB", snapshots=True),
    "two saves at once, on 3": lambda: two_savers("ABC"),
    "a save and its cleaner, on 3": lambda: cleaning("ABC"),
    "a second attempt and another save at once, on 2": lambda: retrying("AB", "save"),
    "a second attempt and a later save, on 3": lambda: retrying("ABC", "save", in_turn=True),
    "a second attempt and a later save's cleaner, on 2": lambda: lifting("AB"),
    "a save that its cleaner bars, on 3": lambda: barring("ABC"),
    "a save and a newcomer that can write nothing": lambda: choosing("BC", tuple(Voter.WRITES)),
    "a save and a load": lambda: loading("ABC"),
    "a save and a newcomer": lambda: changing("ABC", "AB", "ABC"),
    "a save and an eviction": lambda: changing("ABC", "ABC", "AB"),
    "a save and the stale disk's eviction": lambda: changing("ABC", "ABC", "BC"),
    "a save and a full disk's eviction": lambda: choosing("ABC", tuple(Voter.WRITES), unfit="A"),
    "a save and a newcomer with no room for the records": lambda: choosing("BC", ("install",)),
    "a save and the end of a machine's second vote": lambda: choosing("ABC", together="BC"),
    "two evictions at once": lambda: changing("ABC", "ABC", "AB", "BC"),
    "two salvages at once, on 2": lambda: salvaging("AB", "AB", "repair"),
    "two salvages at once, of two memberships in three": lambda: salvaging("ABC", "AB", "repair"),
}


def pytest_generate_tests(metafunc):
    if "scenario" in metafunc.fixturenames:
        chosen = SMALL | LARGE if metafunc.config.getoption("--thorough") else SMALL
        metafunc.parametrize("scenario", chosen.values(), ids=chosen)


@pytest.fixture(autouse=True)
def fresh_caches():
    yield
    model.forget()


def test_no_interleaving_loses_a_save(scenario):
    states = explore(scenario())
    print(f"{states} states")
    assert states > 1000


@pytest.mark.parametrize(
    ("members", "wanted"),
    [
        ("AB", "ABC"),
        ("AB", "ABCDE"),
        pytest.param("ABC", "ABCDE", marks=pytest.mark.long),
        ("ABC", "AB"),
        ("AB", "AB"),
        ("AB", "BC"),
        ("ABC", "BCD"),
        pytest.param("ABC", "CDE", marks=pytest.mark.long),
        ("ABC", "CD"),
    ],
)
def test_no_disks_give_an_old_version_after_a_change_is_cut_short(members, wanted):
    assert model.cut_short("".join(sorted({*members, *wanted})), members, wanted) > 10


def lose_any_two(disks):
    pairs = list(map("".join, itertools.combinations(disks, 2)))
    return model.lost_together(disks, disks, 3, pairs)


@pytest.mark.parametrize("disks", ["ABC", "ABCD"])
def test_a_record_and_manifest_of_three_copies_outlive_any_two_disks(disks):
    assert lose_any_two(disks)


@pytest.mark.long
@pytest.mark.parametrize("members", ["ABCDE", "ABCDEF"])
def test_they_outlive_two_of_many_voters(members):
    """The members are alike, and a round may miss any of them, so one pair stands for all."""
    assert model.lost_together(f"{members}G", members, 3, ["ABG"]) > 1000


@pytest.mark.parametrize(
    ("racks", "lost"), [("112233", "AB"), pytest.param("111222", "ABC", marks=pytest.mark.long)]
)
def test_a_record_and_manifest_outlive_a_rack(racks, lost):
    assert model.lost_together("ABCDEF", "ABCDEF", 2, [lost], racks) > 1000


@pytest.mark.parametrize(("module", "step"), [(records, "commit"), (manifests, "write")])
def test_it_catches_a_step_that_makes_only_two_copies(monkeypatch, module, step):
    real = getattr(module, step)
    monkeypatch.setattr(module, step, lambda *arguments: real(*arguments[:3]))
    with pytest.raises(Violation):
        lose_any_two("ABC")


def test_it_catches_a_commit_on_one_disk(monkeypatch):
    monkeypatch.setattr(Membership, "to_write", 1)
    with pytest.raises(Violation):
        explore(two_savers("AB", in_turn=True))


def test_it_catches_a_stamp_that_is_not_reserved(monkeypatch):
    monkeypatch.setattr(
        Voter, "reserve", lambda self, membership, key, _: self._merge(membership, key)
    )
    with pytest.raises(Violation):
        explore(two_savers("ABC", in_turn=True))


def test_it_catches_a_cleaner_that_takes_no_promises(monkeypatch):
    monkeypatch.setattr(
        Voter, "promise", lambda self, membership, key, _: self._merge(membership, key)
    )
    with pytest.raises(Violation):
        explore(cleaning("AB"))


def test_it_catches_a_disk_that_is_known_only_by_its_roster(monkeypatch):
    monkeypatch.setattr(Voter, "seat", lambda self: self._intact(VOTER_STATE) or BLANK_VOTER_STATE)
    with pytest.raises(Violation, match="two stores"):
        explore(meeting("C"))


def test_it_catches_a_manifest_on_too_few_disks(monkeypatch):
    def write(membership, *more):
        if not (yield from manifests.copy_to(membership.members, membership, *more)):
            raise NoQuorum

    monkeypatch.setattr(manifests, "write", write)
    with pytest.raises(Violation, match="no manifest"):
        explore(publishing("AB", in_turn=True))


def test_it_catches_collecting_too_eagerly(monkeypatch):
    monkeypatch.setattr(records.Found, "outdates", lambda self, version: version < self.commit_id)
    with pytest.raises(Violation):
        explore(cleaning("AB"))


def test_it_catches_a_barred_save_that_writes_no_new_chunks():
    with pytest.raises(Violation, match="no chunks"):
        explore(barring("AB", writes_again=False))


@pytest.mark.parametrize("is_old", [False, True])
@pytest.mark.parametrize("disks", ["AB", "ABC"])
def test_a_copy_is_told_from_a_store_that_has_moved(disks, is_old):
    assert model.moved_and_copied(disks, is_old)


@pytest.mark.parametrize("disks", ["AB", "ABC", "ABCD"])
def test_what_a_move_left_behind_is_refused_whichever_machines_start_first(disks):
    assert model.left_behind(disks)


@pytest.mark.parametrize("disks", ["AB", "ABC", "ABCD"])
def test_a_restored_disk_is_no_witness_against_one_that_was_replaced_since(disks):
    assert model.replaced_and_restored(disks)


@pytest.mark.parametrize("disks", ["AB", "ABC", "ABCD"])
def test_a_copy_under_the_same_paths_is_told_from_the_store_and_a_restored_disk_is_not(disks):
    assert model.copied_in_place(disks) and model.restored_in_place(disks)


@pytest.mark.parametrize("disks", ["ABC", "ABCD"])
def test_a_disk_that_was_restored_while_another_was_off_is_not_taken_for_a_copy(disks):
    assert model.restored_unseen(disks)


def test_it_catches_disks_that_note_no_company(monkeypatch):
    monkeypatch.setattr(copy_detection, "_unaware", lambda *_: [])
    with pytest.raises(Violation, match="pass for the store's"):
        model.moved_and_copied("AB", is_old=False)
