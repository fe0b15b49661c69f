"""The order of saves, over every interleaving and fault that `model` makes.

Of two saves that return, the one that stays must have known of the other, whatever the clocks say.
A saver shows in its nonce whether it knew of any save but the first.
"""

import contextlib

import pytest

from skerry.errors import StoreError
from skerry.io.store.knowledge import Call, Knowledge, telling_refusals
from skerry.io.store.protocol import records
from skerry.io.store.protocol.order import Seen, Unseen
from skerry.io.store.protocol.terms import Round, commit_id
from skerry.io.store.protocol.voter import Voter
from tests.io.store import model
from tests.io.store.model import FIRST, KEY, Scenario, Violation, explore

KNEW = "a"


def saver(disks, clock, own, opens=False, tries_twice=False):
    """Its mesh opened before anything happened, unless it `opens` as it starts."""

    def act():
        membership, seen = model.membership_of(disks), Seen(FIRST, own=own)
        if opens:
            seen = seen.including((yield from records.entries_by_key(membership)).get(KEY, ()))
        nonce = own + KNEW * (seen.version > FIRST or bool(seen.begun)) + "0"
        version = yield from records.reserve(membership, KEY, clock, nonce, seen)
        if tries_twice:
            version = yield from records.reserve_again(membership, KEY, version, clock, nonce, seen)
        yield "written", version
        found = yield from records.commit(membership, KEY, {"version": version, "arrays": []})
        yield "returned", found

    return act


def mesh(disks, clock, own, calls_again=False, checks_tag=True):
    """It keeps real `Knowledge`. On one disk it only lists the record as it opens, as in a bucket,
    and reads it after the call. A later call, which never arrives, stops its commit ID being
    raised."""

    def act():
        membership, knowledge = model.membership_of(disks), Knowledge(own, lambda: clock)
        listed = (yield from records.entries_by_key(membership)).get(KEY, [])
        knowledge.nonce = own + KNEW * (Seen(FIRST).including(listed).highest > FIRST) + "0"
        if len(disks) > 1:
            knowledge.note(KEY, listed)
        else:
            versions = [(KEY, x["record"]["version"]) for x in listed if x["record"]]
            knowledge.note_listing({KEY: "tag"}, versions)
        call = knowledge.call(KEY)
        if calls_again:
            knowledge.call(KEY)
        if call.tag:
            # The model merges pasts that led to the same requests, so this one shows the listing.
            yield Round(disks, "read", (membership, repr(listed)))
            now = (yield from records.entries_by_key(membership)).get(KEY, [])
            call.learn(now if now == listed or not checks_tag else [])
        version = yield from records.reserve_from(
            membership, KEY, call.commit_id, call.raised, call.seen
        )
        assert version > call.seen.highest
        yield "written", version
        found = yield from records.commit(membership, KEY, {"version": version, "arrays": []})
        yield "returned", found

    return act


def script(disks, clock, own, is_told, looks=True, looks_late=False):
    """It saves again after an error. That was the refusal if it `is_told`, and otherwise the
    failure of a worker, which took the refusal's place. Unless it `looks`, its mesh could not read
    the store as it opened. `looks_late` is a mistake: to take a later look for that one."""

    def act():
        membership, knowledge = model.membership_of(disks), Knowledge(own, lambda: clock)
        if looks:
            knowledge.note_version(KEY, FIRST)
        if looks_late:
            knowledge.note(KEY, (yield from records.entries_by_key(membership)).get(KEY, []))
        for is_last in False, True:
            call = knowledge.call(KEY)
            try:
                version = yield from records.reserve_from(
                    membership, KEY, call.commit_id, call.raised, call.seen
                )
                break
            except Unseen as unseen:
                if is_last:
                    raise
                with contextlib.suppress(StoreError), telling_refusals():
                    refusal = call.refusal(unseen.entries, "refused")
                    raise refusal if is_told else StoreError("a worker was lost") from None
                if is_told and Seen(FIRST, own=own).including(unseen.entries).highest > FIRST:
                    knowledge.nonce = own + KNEW + "0"
        yield "written", version
        found = yield from records.commit(membership, KEY, {"version": version, "arrays": []})
        yield "returned", found

    return act


def beside_a_script(disks, **options):
    actors, is_alone = (saver(disks, 5, "9"), script(disks, 9, "1", **options)), len(disks) == 1
    return Scenario(disks, disks, actors, always_loads=not is_alone, purged=is_alone)


def beside_a_mesh(disks, clocks, **options):
    actors = saver(disks, clocks[0], "9"), mesh(disks, clocks[1], "1", **options)
    is_alone = len(disks) == 1
    return Scenario(disks, disks, actors, always_loads=not is_alone, purged=is_alone)


def beside_a_resumed_job(disks, clock):
    """The job skips its save, since the first version stands. That counts as saving it again."""

    def job():
        taken = yield from records.reaffirm(model.membership_of(disks), KEY, FIRST, "")
        yield "reaffirmed", taken

    return Scenario(disks, disks, (saver(disks, clock, "9"), job))


def pair(disks, clocks, second=(), **options):
    actors = saver(disks, clocks[0], "9"), saver(disks, clocks[1], "1", **dict(second))
    return Scenario(disks, disks, actors, **options)


def passing_an_abandoned_save():
    def cleaner():
        (entry,) = (yield from records.entries_by_key(membership := model.membership_of("A")))[KEY]
        if entry["reserved"] > commit_id(7, ""):
            yield from model.cleaner(membership, entry["reserved"])()

    actors = saver("A", 3, "1", tries_twice=True), saver("A", 7, "9", opens=True), cleaner
    return Scenario("A", "A", actors, always_loads=False, purged=True)


OPENS = {"opens": True}
SMALL = {
    "at once, on 1": lambda: pair("A", (9, 0), always_loads=False, purged=True),
    "at once, on 2": lambda: pair("AB", (9, 5)),
    "at once with stopped clocks, on 2": lambda: pair("AB", (0, 0)),
    "one opens meanwhile, on 2": lambda: pair("AB", (9, 0), OPENS),
    "a clock ahead after a crash, on 3": lambda: pair("ABC", (5, 9), in_turn=True),
    "a rerun after a crash, on 2": lambda: pair("AB", (9, 0), OPENS, in_turn=True, snapshots=True),
    "a second attempt, and a later save that is abandoned": passing_an_abandoned_save,
    "a listing, with its clock behind": lambda: beside_a_mesh("A", (9, 0)),
    "a listing, with its clock ahead": lambda: beside_a_mesh("A", (5, 9)),
    "a listing, and a later call": lambda: beside_a_mesh("A", (9, 0), calls_again=True),
    "a stamp is raised, on 2": lambda: beside_a_mesh("AB", (9, 0)),
    "a stamp may not be raised, on 2": lambda: beside_a_mesh("AB", (9, 0), calls_again=True),
    "a refusal is lost, on 1": lambda: beside_a_script("A", is_told=False),
    "a refusal is lost, on 2": lambda: beside_a_script("AB", is_told=False),
    "a refusal is told, on 1": lambda: beside_a_script("A", is_told=True),
    "no look at the opening, on 1": lambda: beside_a_script("A", is_told=True, looks=False),
}
LARGE = {
    "a refusal is told, on 2": lambda: beside_a_script("AB", is_told=True),
    "at once, on 3": lambda: pair("ABC", (9, 5)),
    "a rerun after a crash, on 3": lambda: pair("ABC", (9, 0), OPENS, in_turn=True),
}


def pytest_generate_tests(metafunc):
    if "scenario" in metafunc.fixturenames:
        chosen = SMALL | LARGE if metafunc.config.getoption("--thorough") else SMALL
        metafunc.parametrize("scenario", chosen.values(), ids=chosen)


@pytest.fixture(autouse=True)
def outcomes(monkeypatch):
    """Adds the rule to the model's own. Gives the sets of saves that have been seen to return."""

    def problem(names, always_loads, disks, history, forgot, usual=model._problem):
        found.add(returned := history.returned)
        if returned and history.is_reaffirmed:
            return f"{max(returned)} has replaced a version that was reaffirmed, unseen"
        if len(returned) > 1 and KNEW not in max(returned).partition("-")[2]:
            return f"{max(returned)} has replaced {min(returned)}, which it had not seen"
        return usual(names, always_loads, disks, history, forgot)

    found = set()
    with monkeypatch.context() as patches:
        patches.setattr(model, "_problem", problem)
        yield found
    model.forget()


def test_no_save_replaces_one_that_it_has_not_seen(scenario, outcomes):
    print(f"{explore(scenario())} states")
    assert {x.partition("-")[2][0] for returned in outcomes for x in returned} == {"1", "9"}


def test_a_rerun_replaces_the_save_before_it(outcomes):
    explore(pair("AB", (9, 0), OPENS, in_turn=True))
    assert any(len(returned) == 2 for returned in outcomes)


def test_it_catches_a_check_of_committed_versions_alone(monkeypatch):
    real = Seen.lacks
    monkeypatch.setattr(Seen, "lacks", lambda self, entry: real(self, entry | {"reserved": ""}))
    with pytest.raises(Violation, match="had not seen"):
        explore(pair("AB", (9, 5)))


def test_it_catches_a_disk_that_reserves_without_checking(monkeypatch):
    real = Voter.reserve
    monkeypatch.setattr(Voter, "reserve", lambda *arguments: real(*arguments[:4]))
    with pytest.raises(Violation, match="had not seen"):
        explore(pair("AB", (9, 5)))


@pytest.mark.parametrize("disks", ["AB", "ABC"])
@pytest.mark.parametrize("clock", [0, 9])
def test_a_waiting_save_spares_a_version_that_is_reaffirmed(disks, clock, outcomes):
    explore(beside_a_resumed_job(disks, clock))
    assert any(outcomes)


def test_it_catches_a_reaffirmation_that_passes_for_a_removal(monkeypatch):
    monkeypatch.setattr(records, "_REAFFIRMED", "0" * 8)
    with pytest.raises(Violation, match="reaffirmed, unseen"):
        explore(beside_a_resumed_job("AB", 9))


def test_it_catches_a_listed_record_that_is_believed_though_it_has_changed():
    with pytest.raises(Violation, match="had not seen"):
        explore(beside_a_mesh("A", (5, 9), checks_tag=False))


def test_a_save_that_follows_a_refusal_replaces_the_other(outcomes):
    explore(beside_a_script("A", is_told=True))
    assert any(len(returned) == 2 for returned in outcomes)


def test_it_catches_leave_that_is_given_before_the_script_is_told(monkeypatch):
    monkeypatch.setattr(Call, "refusal", lambda x, entries, _: x.knowledge.note(x.key, entries))
    with pytest.raises(Violation, match="had not seen"):
        explore(beside_a_script("A", is_told=False))


def test_it_catches_a_late_look_that_passes_for_the_opening():
    with pytest.raises(Violation, match="had not seen"):
        explore(beside_a_script("A", is_told=False, looks=False, looks_late=True))


def test_it_catches_a_call_that_stays_below_what_it_has_learnt(monkeypatch):
    monkeypatch.setattr(Call, "learn", lambda x, now: setattr(x, "seen", x.seen.including(now)))
    with pytest.raises(AssertionError):
        explore(beside_a_mesh("A", (9, 0), calls_again=True))
