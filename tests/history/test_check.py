"""The checker passes a sound record, and finds each violation that is planted in it.

The record is written out here, times and all, so nothing is left to chance.
"""

import pytest

from tests.history import check, plant
from tests.history.plant import Forger, rows


@pytest.fixture
def sound():
    f = Forger([{"t": 0, "event": "begin"}])
    for op in "stencil", "partials", "read", "read_held":
        f.call(op, want=["right"], got="right")
    f.call("rounding", seed=0, shape=[2, 2], off=1e-15, bits="same")
    for number, name in (1, "hot"), (2, "hot"), (3, "cold/one"):
        f.call("save", name=name, number=number, digest=f"version {number}")
        f.call("load", name=name, number=number, got=f"version {number}")
    f.call("zarr", path="sheet.zarr", digest="sheet")
    f.add("file", path="sheet.zarr", got="sheet")
    f.fault("kill_worker", dooms=["forged"])
    f.call("chain", "error", kinds=["MeshError"])
    f.add("audit", machines=1)
    f.add("tool", tool="verify", began=f.now, status=0, output="ok", is_final=True)
    for without in None, 0:
        for number, name in (2, "hot"), (3, "cold/one"):
            f.call("load", name=name, number=number, got=f"version {number}", without=without)
    f.add("end")
    return f


def test_a_sound_record_passes(sound):
    assert not check.violations(sound.events)


@pytest.mark.parametrize(
    ("promise", "forge"), plant.PLANTS, ids=lambda x: getattr(x, "__name__", x)
)
def test_a_planted_violation_is_found(sound, promise, forge):
    assert plant.outcome_of(promise, forge, sound.events) == "caught"


def test_every_rule_has_a_plant_that_it_finds(sound):
    silent = set(check.RULES)
    for _, forge in plant.PLANTS:
        forge(forger := Forger(sound.events))
        history = check.History(forger.events)
        silent -= {rule for rule in check.RULES if any(rule(history))}
    assert not silent


@pytest.mark.parametrize("order", [(2, 3), (3, 2)])
def test_two_appends_at_once_may_land_in_either_order(sound, order):
    sound.write("create", 1)
    sound.write("append", 2)
    sound.write("append", 3, lasted=5)
    sound.poll(sst=rows(1) + rows(order[0]) + rows(order[1]), kept=rows(1))
    assert not check.violations(sound.events)


def test_a_failed_write_in_place_may_leave_old_rows_and_new(sound):
    sound.write("create", 1)
    sound.write("r+", 2, "error", kinds=["MeshError"])
    sound.poll(sst=rows(2)[:1] + rows(1)[1:], kept=rows(1))
    assert not check.violations(sound.events)


def test_a_template_is_blank_and_a_failed_filling_may_leave_some_of_it_so(sound):
    sound.write("create", 1)
    sound.write("append", 2, part="template")
    sound.poll(sst=rows(1) + ["fill"] * 4, kept=rows(1))
    sound.write("append", 2, "error", part="filling", kinds=["MeshError"])
    sound.poll(sst=rows(1) + rows(2)[:1] + ["fill"] * 3, kept=rows(1))
    assert not check.violations(sound.events)


def test_blank_machines_may_refuse_if_the_save_loads_afterwards(sound):
    sound.among_blank_machines("load", "error", kinds=["StoreError"])
    for without in None, 0:
        sound.call("load", name="n", number=11, got="11", without=without)
    sound.add("rejoined", names=["n"])
    assert not check.violations(sound.events)


def test_a_survivor_may_go_on_beside_a_successor(sound):
    sound.succession(stays=["n1", 2], ends=["n0", 1])
    assert not check.violations(sound.events)


def test_a_failed_replacement_may_leave_a_whole_draft(sound):
    sound.write("create", 1)
    sound.write("w", 2, "error", kinds=["KeyboardInterrupt"])
    sound.poll(litter=[rows(2)])
    assert not check.violations(sound.events)


@pytest.mark.parametrize(
    ("name", "overlaps", "passes"), [("n", True, True), ("n", False, False), ("m", True, False)]
)
def test_a_save_may_be_refused_only_for_a_removal_that_it_met(sound, name, overlaps, passes):
    text = "that name was removed while this save was being written"
    sound.now += 1000
    sound.call("save", "error", 10, name="n", number=9, digest="9", kinds=["StoreError"], text=text)
    sound.now -= 5 * overlaps
    sound.call("remove", name=name, status=0)
    assert (not list(check.errors_have_causes(check.History(sound.events)))) == passes


def test_a_load_that_was_shown_its_version_is_a_look_though_its_read_fails(sound):
    sound.call("open")
    sound.rivals_save()
    sound.add("invoke", call="forged/load", op="load", name="seen")
    sound.add("shown")
    sound.add("error", call="forged/load", kinds=["MeshError"], text="")
    sound.call("save", name="seen", number=22, digest="22")
    assert not list(check.replaces_only_what_was_seen(check.History(sound.events)))


@pytest.mark.parametrize("is_refused", [False, True])
@pytest.mark.parametrize("before", ["rival open", "open rival", "open rival load", "open"])
def test_a_save_is_refused_just_if_its_mesh_has_not_seen_another(before, is_refused):
    def call(who, op, outcome="ok", **fields):
        common = {"who": who, "call": len(events)}
        events.append({"event": "invoke", "t": 100 * len(events), "op": op} | common | fields)
        events.append({"event": outcome, "t": 100 * len(events)} | common)

    events = [{"event": "client", "t": 0, "who": "ann", "recovers": False}]
    for step in before.split():
        if step == "rival":
            call("bob", "save", name="n", number=1)
        else:
            call("ann", step, **({"name": "n", "number": 1} if step == "load" else {}))
    call("ann", "save", "error" if is_refused else "ok", name="n", number=2)
    text = "this mesh has not seen that version. Your arrays have been saved as 'k' instead"
    events[-1] |= {"kinds": ["StoreError"], "text": text} if is_refused else {}
    history = check.History(events)
    found = [*check.errors_have_causes(history), *check.replaces_only_what_was_seen(history)]
    assert (not found) == (is_refused == (before == "open rival"))
