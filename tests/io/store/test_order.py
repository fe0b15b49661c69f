"""A save that is slow to reach the store keeps its place, and never hides behind a clock."""

import contextlib
import time

import pytest

import skerry as sk
from skerry.io.store import repair
from skerry.io.store.protocol.order import Start, Unordered
from skerry.io.store.protocol.terms import stamp
from skerry.io.store.protocol.voter import BLANK_ENTRY
from tests.io.store.test_crashes import load, save, store_at

SECOND = 10**9


@pytest.mark.parametrize(
    ("rivals_clock", "is_committed", "ages", "stays"),
    [
        (3, True, [5, 5], True),
        (3600, True, [5, 5], True),
        (3, True, [60, 60], False),
        (3, True, [5, 5, 60], False),
        (3, False, [60], False),
        (3, True, [5], None),
        (3, True, [], None),
        (3, False, [], True),
        (3600, True, [], False),
        (0.5, False, [], True),
        (3600, False, [], False),
        (0.5, True, [], None),
    ],
)
def test_a_save_that_began_eight_seconds_ago(rivals_clock, is_committed, ages, stays):
    rival = stamp(counter := int(rivals_clock * SECOND), "1")
    entry = BLANK_ENTRY | {"reserved": rival}
    if is_committed:
        entry |= {"stamp": rival, "record": {"version": rival}}
    entries = [entry, *(entry | {"heard": [(counter, age)]} for age in ages)]
    with pytest.raises(Unordered) if stays is None else contextlib.nullcontext():
        assert Start(stamp(0, "1"), lambda: 8).stays_below(entries, 2, asked=8) == stays


@pytest.mark.parametrize("disks", ["A", "ABC"])
def test_a_late_save_stays_below_one_that_began_just_after_it(tmp_path, disks):
    save(store := store_at(tmp_path, disks), 0)
    start = Start.now()
    save(store_at(tmp_path, disks), 2)
    save(store, 1, place=lambda: start)
    assert load(store) == 2


def an_hour_ahead():
    return Start.now()._replace(stamp=stamp(time.time_ns() + 3600 * SECOND, "0" * 8))


@pytest.mark.parametrize("disks", ["A", "ABC"])
@pytest.mark.parametrize("takes_a_place", [False, True])
def test_a_late_save_whose_clock_is_ahead_spares_a_later_one(tmp_path, disks, takes_a_place):
    save(store := store_at(tmp_path, disks), 0)
    start, other = an_hour_ahead(), store_at(tmp_path, disks)
    place = other.take_place("x") if takes_a_place else ""
    save(other, 2, place=lambda: place)
    for _ in range(2):
        with pytest.raises(sk.StoreError, match="must not replace"):
            save(store, 1, place=lambda: start)
    assert load(store) == 2
    for number, saver in enumerate([other, store, other], 3):
        save(saver, number)
        assert load(store) == number


def test_a_late_save_spares_a_later_one_that_had_another_waiting_behind_it(tmp_path):
    save(store := store_at(tmp_path, "A"), 0)
    start, other = an_hour_ahead(), store_at(tmp_path, "A")
    place, _ = other.take_place("x"), other.take_place("x")
    save(other, 2, place=lambda: place)
    with pytest.raises(sk.StoreError, match="must not replace"):
        save(store, 1, place=lambda: start)
    assert load(store) == 2


@pytest.mark.parametrize("disks", ["A", "ABC"])
@pytest.mark.parametrize(("lead", "begin"), [(0, Start.now), (600, an_hour_ahead)])
def test_a_late_save_passes_an_earlier_one_that_was_held_up_too(tmp_path, disks, lead, begin):
    now, second = Start.now(), begin()
    first = now._replace(waited=lambda: now.waited() + lead)
    save(store_at(tmp_path, disks), 1, place=lambda: first)
    save(store := store_at(tmp_path, disks), 2, place=lambda: second)
    assert load(store) == 2


def test_a_save_passes_a_returned_one_whose_clock_was_a_little_ahead(tmp_path):
    ahead = Start.now()._replace(stamp=stamp((now := time.time_ns()) + 1000, "0" * 8))
    save(store := store_at(tmp_path, "A"), 1, place=lambda: ahead)
    start = Start.now()._replace(stamp=stamp(now, "0" * 8))
    save(store, 2, place=lambda: start)
    assert load(store) == 2


def test_a_late_save_raises_if_no_disk_can_say_when_the_other_began(tmp_path, monkeypatch):
    start = Start(stamp(time.time_ns() - 5 * SECOND, "0" * 8), lambda: 3600)
    save(store := store_at(tmp_path, "A"), 2)
    monkeypatch.setattr("skerry.io.store.disks.arrivals._clock", lambda: "another machine's")
    with pytest.raises(sk.StoreError, match="must not replace"):
        save(store, 1, place=lambda: start)
    assert load(store) == 2


@pytest.mark.parametrize("wakings", [(1, 2), (2, 1)])
def test_two_saves_that_were_given_up_keep_their_order(tmp_path, wakings):
    def give_up():
        with store.catalog() as catalog:
            repair.tidy(catalog, abandoned_after=-1.0)
        raise KeyboardInterrupt

    save(store := store_at(tmp_path, "AB"), 0)
    stamps = {1: [], 2: []}
    for number in stamps:
        with pytest.raises(KeyboardInterrupt):
            save(store, number, give_up, stamps=stamps[number])
    for number in wakings:
        save(store, number, stamps=stamps[number])
    assert load(store) == 2
