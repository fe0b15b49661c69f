"""A fault on real machines counts only on evidence, and is then held to the promises."""

import pytest

from tests.chaos import checker
from tests.chaos.real.merge import Evidence
from tests.chaos.test_checker import call


def cut_off():
    fault = {"fault": 7, "harm": "cut_off", "machines": ["x"], "target": None, "beyond": False}
    workers = [[11, "x"], [12, "y"]]
    return {
        "mesh": [{"kind": "workers", "time": 0, "driver": "a", "workers": workers}],
        "save": call("save", 1, 2, {"name": "n", "token": 1}),
        "fault": [{"kind": "fault", "time": 9, "seconds": 23} | fault],
        "gap": [{"kind": "gap", "witness": "y", "peer": "x", "since": 10, "time": 33, "lost": 230}],
        "failure": call("step", 9, 27, raised="MeshError"),
        "cut off": [{"kind": "process_ended", "witness": "x", "pid": 11, "time": 29}],
        "the other": [{"kind": "process_ended", "witness": "y", "pid": 12, "time": 27}],
        "undone": [{"kind": "undone", "fault": 7, "time": 45}],
        "load": call("load", 46, 47, {"name": "n"}, token=1),
        "finished": [{"kind": "finished", "driver": "a", "time": 99}],
    }


def merged(parts):
    return checker.History(Evidence([event for part in parts.values() for event in part]).record())


def test_a_fault_is_timed_by_its_witnesses():
    history = merged(cut_off())
    (fault,) = history.faults
    assert not checker.check({"real": history}) and fault["hit"]
    assert [fault[key] for key in ("doomed", "time", "ended", "until")] == [["a"], 10, 29, 47]


@pytest.mark.parametrize(("heard", "broken"), [(9.97, set()), (9.5, {"no_false_alarm"})])
def test_a_kill_may_be_heard_of_first_by_a_clock_that_is_a_little_slow(heard, broken):
    parts = cut_off() | {"gap": [], "failure": call("step", 9, heard, raised="MeshError")}
    parts["fault"][0] |= {"harm": "kill_worker", "time": 10}
    effect = {"hit": [11], "confined": True}
    parts["struck"] = [{"kind": "struck", "time": 10, "fault": 7} | effect]
    assert {found.promise for found in checker.check({"real": merged(parts)})} == broken


def test_one_that_nobody_noticed_is_a_miss():
    (fault,) = merged(cut_off() | {"gap": []}).faults
    assert not fault["hit"]


@pytest.mark.parametrize(
    ("missing", "promise"),
    [(part, "never_hangs") for part in ("failure", "cut off", "undone", "load")]
    + [("finished", "complete")],
)
def test_what_never_happened_is_a_violation(missing, promise):
    found = checker.check({"real": merged(cut_off() | {missing: []})})
    assert {violation.promise for violation in found} == {promise}
