"""The checker catches a planted violation of each promise, and passes the record without it."""

import pytest

from tests.chaos import checker

MiB = 2**20
_BITS = {"same_as": "the job", "got": "aa", "error": 1e-15, "tolerance": 1e-10}
_MEMORY = {"added": 10 * MiB, "source": 100 * MiB, "shard": 100 * MiB, "kept": False}
_REFUSAL = {"needed": 29 * MiB, "limit": 4 * MiB, "is_transform": True}
_FOILED = {"worked": False, "is_allowed": False}
_UNSPILLED = {"raised": "StoreError", "message": "1 MiB could not be spilled to /scratch"}
_NO_ROOM = {"raised": "PlanError", "message": "spill to a disk with more than 0 B for each"}
_FUTILE = {"raised": "MeshError", "message": "so the next would get no further"}


def call(job, began, ended, arguments=(), driver="a", **found):
    begin = {"kind": "begin", "time": began, "job": job, "automatic": driver == "b"}
    end = {"kind": "end", "time": ended, "raised": None, "message": ""}
    return [begin | dict(arguments, driver=driver), end | {"driver": driver} | found]


def write(way, time, holds, damage=None, **found):
    begun = call(
        "write_file", time, time + 0.1, {"seed": time, "way": way, "damage": damage}, **found
    )
    poll = {"kind": "file", "time": time + 0.2, "seed": time, "has_whole_staged_write": False}
    return [*begun, poll | {"holds": holds}]


def blow(number, harm, time, **effect):
    """A fault that lasts 20 s, and may fail no mesh but those that it dooms."""
    stamp = {"time": time, "fault": number}
    return [
        stamp | {"kind": "fault", "harm": harm, "target": "b", "beyond": False},
        stamp | {"kind": "settled", "time": time + 20},
        stamp | {"kind": "struck", "confined": True, "readable": True} | effect,
    ]


def told(kind, time, **facts):
    return {"kind": kind, "time": time, "driver": "b"} | facts


def sound():
    name = {"name": "x"}
    fault = {"fault": 0, "harm": "kill_worker", "target": "a", "beyond": False}
    effect = {"doomed": ["a"], "readable": True}
    return {
        "program": call("random_program", 0, 1, got="11", want="11"),
        "job": call("main_job", 1, 2, **_BITS),
        "job again": call("main_job", 1, 2, driver="b", **_BITS),
        "save 1": call("save", 3, 4, name | {"token": 1}),
        "save 2": call("save", 5, 6, name | {"token": 2}, driver="b"),
        "load": call("load", 7, 8, name, token=2, got="22", want="22"),
        "move": call("redistribution", 8, 9, memory=_MEMORY),
        "fault": [{"kind": "fault", "time": 10} | fault],
        "struck": [{"kind": "struck", "time": 10, "fault": 0} | effect],
        "failure": call("step", 9, 27, raised="MeshError"),
        "unharmed": call("step", 11, 12, driver="b"),
        "load meanwhile": call("load", 55, 56, name, driver="b", token=2),
        "ended": [{"kind": "workers_ended", "time": 28, "fault": 0, "left": []}],
        "read": call("read_failed", 50, 51, raised="MeshError"),
        "recover": call("recover", 52, 53),
        "survivors": [{"kind": "survivors_ended", "time": 59, "fault": 0, "left": []}],
        "settled": [{"kind": "settled", "time": 60, "fault": 0}],
        "later": call("step", 61, 62),
        "too large": call("random_program", 63, 64, refusal=_REFUSAL),
        "selection": call("select", 64.1, 64.2, name, token=2, got="33", want="33"),
        "write": write("new", 70, ["right"]),
        "new, damaged": write("new", 71, None, "short", saw_damage=True),
        "r+, damaged": write("xarray r+", 72, ["old", "right"], "short", saw_damage=True),
        "overwrite, damaged": write("overwrite", 73, ["old"], "short", saw_damage=True),
        "new, failed": write("new", 53.5, None, raised="MeshError"),
        "new, interrupted": write("new", 74, ["right"], raised="KeyboardInterrupt"),
        "move on": [told("moved", 69, left=30, limit=60)],
        "append, damaged": write("xarray append", 75, ["old"], "short", saw_damage=True),
        "netcdf, damaged": write("netcdf w", 76, ["old"], "short", saw_damage=True),
        "w, damaged": write("xarray w", 77, ["old"], "short", saw_damage=True),
        "spilling": call("within_limit", 78, 79, growth={"added": 68 * MiB, "limit": 4 * MiB}),
        "cancel": call("cancel", 82, 93, cancelled_in=9.9),
        "cancelled": call("step", 94, 95, driver="b", raised="CancelledError"),
        "handler": [told("handler", 94.5, did="cancel")],
        "handler reads": [told("handler", 94.2, did="read", got=1, want=1)],
        "attack": [{"kind": "attempt", "time": 96, "what": "load"} | _FOILED],
        "link": blow(5, "cut_link_for_a_while", 100, troubled=["b"]),
        "waiting": [*call("step", 101, 119, driver="b"), told("noticed", 117, waits=True)],
        "full spill": blow(6, "fill_spill", 130, troubled=["b"]),
        "spoilt": call("load", 131, 132, name, driver="b", **_UNSPILLED),
        "no room": call("step", 133, 134, driver="b", **_NO_ROOM),
        "time limit": blow(7, "time_out", 160, doomed=["b"], since=175),
        "out of time": call("step", 174, 176, driver="b", **_FUTILE),
        "head": blow(9, "lose_head", 300, confined=False, spared=["b"]),
        "headless": [*call("step", 301, 303, driver="b"), told("logged", 302)],
        "suspicion": blow(10, "suspect_falsely", 330, harmless=True),
        "verified": [{"kind": "verified", "time": 66, "began": 65, "whole": ["x"]}],
        "close": call("close", 67, 68, left=[]),
        "swept": [{"kind": "swept", "time": 499, "left": []}],
        "over": [{"kind": "over", "time": 500, "exits": {"a": 0}, "promised": ["swept"]}],
    }


def broken(parts):
    events = sorted((e for part in parts.values() for e in part), key=lambda e: e["time"])
    return {found.promise for found in checker.check({"lane": checker.History(events)})}


PLANTS = [
    ("right", "program", {"got": "12"}),
    ("right", "job", {"error": 1e-9}),
    ("right", "job", {"error": float("nan")}),
    ("right", "load", {"got": "half of each version"}),
    ("repeatable", "job again", {"got": "ab"}),
    ("saved", "load", {"token": 1}),
    ("saved", "load", {"token": 3}),
    ("saved", "load", {"raised": "NotSavedError"}),
    ("saved", "load meanwhile", {"raised": "StoreError"}),
    ("never_hangs", "failure", {"time": 41}),
    ("never_hangs", "failure", {"raised": None}),
    ("never_hangs", "later", {"time": 400}),
    ("never_hangs", "later", {"kind": "nothing"}),
    ("never_hangs", "ended", {"left": [123]}),
    ("never_hangs", "ended", {"time": 41}),
    ("never_hangs", "survivors", {"left": [123]}),
    ("never_hangs", "unharmed", {"time": 42, "raised": "StoreError"}),
    ("never_hangs", "settled", {"kind": "stuck", "waiting_for": "a load"}),
    ("never_hangs", "suspicion", {"strays": [123]}),
    ("outlives_its_head", "headless", {"kind": "noticed"}),
    ("failed_is_silent", "read", {"raised": None}),
    ("no_false_alarm", "later", {"raised": "MeshError"}),
    ("no_false_alarm", "later", {"raised": "StoreError"}),
    ("no_false_alarm", "struck", {"harmless": True}),
    ("no_false_alarm", "unharmed", {"raised": "KeyError"}),
    ("recovers", "recover", {"raised": "MeshError"}),
    ("recovers", "unharmed", {"raised": "MeshError"}),
    ("recovers", "unharmed", {"raised": "MeshError", "message": "it was replaced or removed"}),
    ("bounded", "move", {"memory": _MEMORY | {"added": 50 * MiB}}),
    ("bounded", "move", {"memory": _MEMORY | {"added": 111 * MiB, "kept": True}}),
    ("right", "too large", {"mismatch": "with NumPy"}),
    ("saved", "verified", {"whole": ["y"]}),
    ("no_false_alarm", "too large", {"refusal": _REFUSAL | {"needed": 28 * MiB}}),
    ("no_false_alarm", "too large", {"refusal": _REFUSAL | {"is_transform": False}}),
    ("no_false_alarm", "too large", {"raised": "PlanError", "message": "memory_limit"}),
    ("right", "selection", {"got": "34"}),
    ("saved", "selection", {"token": 1}),
    ("written", "write", {"holds": None}),
    ("written", "write", {"holds": ["right", "wrong"]}),
    ("written", "write", {"kind": "nothing"}),
    ("written", "new, damaged", {"holds": ["right", "wrong"]}),
    ("written", "r+, damaged", {"holds": ["old", "wrong"]}),
    ("written", "r+, damaged", {"holds": ["unreadable"]}),
    ("written", "overwrite, damaged", {"holds": None, "has_whole_staged_write": True}),
    ("written", "overwrite, damaged", {"holds": ["old", "right"]}),
    ("written", "new, failed", {"holds": ["right"]}),
    ("written", "new, interrupted", {"holds": ["right", "wrong"]}),
    ("written", "append, damaged", {"holds": None}),
    ("written", "append, damaged", {"holds": ["right", "wrong"]}),
    ("written", "netcdf, damaged", {"holds": None}),
    ("written", "netcdf, damaged", {"holds": ["old", "right"]}),
    ("written", "w, damaged", {"holds": None}),
    ("bounded", "spilling", {"growth": {"added": 69 * MiB, "limit": 4 * MiB}}),
    ("cancels", "cancel", {"cancelled_in": 10.1}),
    ("no_false_alarm", "handler", {"did": "refuse"}),
    ("right", "handler reads", {"got": 2}),
    ("private", "attack", {"worked": True}),
    ("private", "attack", {"is_allowed": True}),
    ("keeps_its_workers", "waiting", {"waits": False}),
    ("keeps_its_workers", "move on", {"left": 57}),
    ("no_false_alarm", "link", {"troubled": ["a"]}),
    ("saved", "spoilt", {"message": "no sound copy"}),
    ("no_false_alarm", "no room", {"message": "use more workers"}),
    ("no_false_alarm", "no room", {"time": 134, "raised": "KeyError"}),
    ("recovers", "out of time", {"message": "it ran out of time"}),
    ("leaves_nothing", "close", {"left": ["a pin"]}),
    ("leaves_nothing", "swept", {"left": ["a checkpoint"]}),
    ("complete", "swept", {"kind": "nothing"}),
    ("complete", "over", {"exits": {"a": -11}}),
]


def test_a_sound_record_passes():
    assert not broken(sound())


@pytest.mark.parametrize(("promise", "part", "change"), PLANTS)
def test_a_planted_violation_is_caught(promise, part, change):
    parts = sound()
    parts[part][-1] |= change
    assert broken(parts) == {promise}


def test_a_spill_disk_excuses_only_its_own_drivers_errors():
    parts = sound()
    parts["full spill"][-1]["troubled"] = ["a"]
    assert broken(parts) == {"saved", "no_false_alarm"}
    parts = sound()
    parts["no room"].append(told("noticed", 133.5))
    assert broken(parts) == {"no_false_alarm"}, "it costs a result, and not the mesh"


def test_a_source_that_changed_excuses_no_recovery():
    parts, message = sound(), "a source has gone: files/target-7.changing/sst"
    parts["recover"][1] |= {"raised": "MeshError", "message": message}
    assert broken(parts) == {"recovers"}
    parts["failure"][0] |= {"seed": 7}
    assert broken(parts) == {"recovers"}, "the write's arrays have gone by then"
    parts = sound()
    parts["unharmed"][1] |= {"raised": "MeshError", "message": message}
    assert broken(parts) == {"recovers"}
    parts["unharmed"][0] |= {"seed": 7}
    assert broken(parts) == {"recovers"}


def test_a_recovery_that_fails_must_say_so_in_time():
    for seconds, promises in (29, set()), (31, {"never_hangs"}):
        parts = sound() | {"two disks": blow(8, "lose_two_disks", 200, doomed=["b"])}
        parts["two disks"][0]["beyond"] = True
        parts["in vain"] = call("step", 199, 200 + seconds, driver="b", raised="MeshError")
        parts["in vain"].append(told("noticed", 201))
        assert broken(parts) == promises


def test_a_write_from_a_damaged_source_may_not_return():
    assert broken(sound() | {"write": write("new", 70, ["right"], "flipped")}) == {"written"}


def test_a_campaign_must_reach_every_sort_of_job():
    def unreached(lane, jobs, *more):
        events = [e for part in (*sound().values(), *more) for e in part]
        history = checker.History(sorted(events, key=lambda e: e["time"]))
        return [detail for _, detail in checker.unreached({lane: history}, jobs)]

    jobs = "step", "write_file"
    assert not unreached("local", jobs)
    assert unreached("local", ["hold"]) == ["this never succeeded: hold"]
    refused = write("xarray new", 80, None, raised="StoreError")
    assert unreached("local", jobs, refused) == ["this never succeeded: write_file xarray new"]
    assert unreached("spill", jobs) == ["this never succeeded: churn"]


@pytest.mark.parametrize(
    ("harm", "healed", "left", "lists", "is_sound"),
    [
        ("cut_pair", 440, [1, 2], [[1, 2, 9]], True),
        ("cut_pair", 440, [1, 2], [[1, 8, 9]], False),
        ("cut_pair", 440, [1, 2], [[], [1, 2, 9]], False),
        ("cut_pair", 440, [1, 2], [], False),
        ("cut_pair", 440, [], [[1, 2, 9]], False),  # They ended, but late.
        ("cut_pair", 425, [1, 2], [[1, 2, 9]], False),
        ("slow_disk", 440, [1, 2], [[1, 2, 9]], False),
    ],
)
def test_only_workers_that_stay_in_their_mesh_may_wait_for_a_link(
    harm, healed, left, lists, is_sound
):
    cut = blow(20, harm, 400, hit=[1])
    cut[1]["time"] = healed
    ended = {"kind": "workers_ended", "time": 432, "fault": 21, "left": left}
    before = told("workers", 399, workers=[[pid, "0"] for pid in (1, 2, 3)])
    after = [told("workers", 434 + k, workers=[[x, "0"] for x in y]) for k, y in enumerate(lists)]
    step = [*call("step", 400.5, 438, driver="b"), told("noticed", 402)]
    story = [before, *cut, *blow(21, "kill_worker", 401, doomed=["b"]), *step, ended, *after]
    assert broken(sound() | {"story": story}) == (set() if is_sound else {"never_hangs"})


def test_one_drivers_mishap_does_not_excuse_anothers_failure():
    parts = sound()
    parts["struck"][0] |= {"confined": True}
    assert not broken(parts)
    parts["unharmed"].append({"kind": "noticed", "time": 11.5, "driver": "b"})
    assert broken(parts) == {"no_false_alarm"}


def test_a_mesh_that_was_not_doomed_must_hear_of_its_failure_in_time_too():
    parts = sound()
    parts["unharmed"] = call("step", 35, 45, driver="b")
    parts["unharmed"].append(noticed := {"kind": "noticed", "time": 39, "driver": "b"})
    assert not broken(parts)
    noticed["time"] = 41
    assert broken(parts) == {"never_hangs"}


@pytest.mark.parametrize("saved", [3, 5], ids=["replaced", "current"])
@pytest.mark.parametrize("harm", ["old_disk", "kill_machine"])
@pytest.mark.parametrize(
    "beside",
    [
        {},
        {"failure": call("save", 9, 27, {"name": "x", "token": 3}, raised="MeshError")},
        {"save 1": call("save", 3, 5.5, {"name": "x", "token": 1})},
    ],
)
def test_no_version_may_be_lost_to_two_faults_with_a_repair_between(saved, harm, beside):
    parts = sound() | beside
    parts["recover"][1] |= {"raised": "MeshError", "message": _lost(saved)}
    parts["fault"][0] |= {"harm": harm, "machine": 0}
    earlier = parts["fault"][0] | {"fault": 1, "time": 6.2, "harm": "old_disk", "machine": 1}
    parts["earlier"] = [earlier, {"kind": "settled", "time": 6.5, "fault": 1}]
    assert broken(parts) == {"recovers"}


def test_replacing_workers_is_news_of_a_failure_only_after_a_call_has_raised():
    parts = sound()
    parts["failure"] = call("step", 9, 11, raised="KeyboardInterrupt")
    parts["next"] = [*call("step", 12, 22), {"kind": "replaced", "time": 21, "driver": "a"}]
    assert not broken(parts)
    parts["next"][1] |= {"time": 43, "raised": "MeshError"}
    assert broken(parts) == {"never_hangs"}, "that call has its 30 s, and no more"
    parts["next"][1] |= {"time": 22, "raised": None}
    parts["failure"][1]["raised"] = None
    assert broken(parts) == {"never_hangs"}


def test_a_mesh_may_leave_pins_only_if_a_disk_is_out_of_its_reach():
    parts = sound()
    parts["close"] = call("close", 13, 14, driver="b", left=["a pin"])
    assert broken(parts) == {"leaves_nothing"}
    parts["fault"][0]["harm"] = "cut_off"
    assert not broken(parts)


def test_a_load_must_be_recovered_though_its_name_was_saved_over():
    parts, failure = sound(), {"raised": "MeshError", "message": "it was replaced or removed"}
    parts["unharmed"] = call("load", 11, 12, {"name": "x"}, driver="b", **failure)
    assert broken(parts) == {"recovers"}


def _lost(saved):
    return f"no sound copy of chunk ab-{saved * 10**9:016x}-cd/big/c.0 is left"


def test_a_version_that_has_been_loaded_may_not_go_back_though_its_save_failed():
    parts = sound()
    parts["failure"] = call("save", 9, 27, {"name": "x", "token": 3}, raised="MeshError")
    assert not broken(parts)
    parts["seen"] = call("load", 30, 31, {"name": "x"}, driver="b", token=3)
    assert broken(parts) == {"saved"}


@pytest.mark.parametrize(
    ("rival", "has_loaded", "passes"), [(0, False, False), (4, False, True), (4, True, False)]
)
def test_a_save_may_be_refused_only_for_one_that_its_mesh_has_not_seen(rival, has_loaded, passes):
    name = {"name": "x", "token": 1}
    refusal = {"raised": "StoreError", "message": "Your arrays have been saved as 'k' instead"}
    events = [*call("open", 2, 3), *call("save", rival, rival + 1, name, driver="b")]
    events += call("load", 6, 7, name, token=1) * has_loaded + call("save", 8, 9, name, **refusal)
    assert (not list(checker.no_false_alarm(checker.History(events)))) == passes


@pytest.mark.parametrize(("noticed", "is_false"), [([4], False), ([1.5, 4], True), ([2.5], True)])
def test_a_recovery_between_calls_needs_a_fault_before_it(noticed, is_false):
    effect = {"doomed": ["a"], "confined": False, "harmless": False, "readable": False}
    effect |= {"spared": [], "strays": [], "troubled": [], "hit": [1]}
    events = [
        {"kind": "begin", "time": 1, "driver": "a", "job": "step", "automatic": True},
        {"kind": "end", "time": 2, "driver": "a", "raised": None},
        {"kind": "fault", "time": 3, "fault": 0, "harm": "old_disk", "beyond": False},
        {"kind": "struck", "time": 3.1, "fault": 0} | effect,
        *({"kind": "noticed", "time": x, "driver": "a", "waits": False} for x in noticed),
    ]
    history = checker.History(sorted(events, key=lambda event: event["time"]))
    assert bool(list(checker.no_false_alarm(history))) == is_false
