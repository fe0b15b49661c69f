"""Holding a record against the promises. It never imports the library.

python -m tests.chaos.checker FOLDER...
"""

import math
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

from tests.chaos.record import Event, Reader
from tests.support import run_queue

PROMISE = 30.0  # seconds from a fault to its error
PATIENCE = 120.0  # seconds after which anything counts as hung, even a recovery
_FLOOR = 4 * 2**20  # of buffers, from docs/memory.md
_REFUSALS = "MeshError", "StoreError", "NotSavedError"
_CONSTANT = 64 * 2**20  # by which a worker may pass its memory_limit, from README.md here
_CANCELLING = 10.0  # seconds within which cancelled work stops, from docs/recovery.md
_CUT_SHORT = "KeyboardInterrupt", "CancelledError"
_UNKNOWN = {"hit": (), "doomed": (), "troubled": (), "until": math.inf}  # of a fault
_UNKNOWN |= dict.fromkeys(("confined", "harmless", "readable"), False)
_UNKNOWN |= dict.fromkeys(("spared", "strays"), ())
_WORKSPACE = 24 * 2**20  # by which an operation's own buffers may pass the limit, from the same
# Under these every disk answers, so a mesh that closes can remove all that it has put there.
_SPARES_DISKS = "interrupt", "pause_driver", "kill_driver", "kill_worker", "pause_worker"
_SPARES_DISKS += "kill_worker_and_its_successor", "corrupt_chunks", "swap_chunks", "lose_two_disks"
_SPARES_DISKS += "signal_driver", "signal_workers", "kill_saver"
_CUTS_A_LINK = "cut_pair", "cut_link_for_a_while"
_SPOILS_SPILL = "fill_spill", "damage_spill"
_SAVES, _LOADS = ("save", "update"), ("load", "hold", "select")
# A long campaign proves too little unless each of these has succeeded.
JOBS = *_SAVES, *_LOADS, "random_program", "advance", "partials", "too_big", "step", "main_job"
JOBS += "redistribution", "settle", "release", "close", "recover", "read", "review", "write_file"
JOBS += "cancel", "diffuse", "hide_halos", "statistic", "gather", "beside_a_function"
SPILL_JOBS = "churn", "within_limit"  # and these, if it has a lane for them
_PATHS = {"suspect_falsely": "false alarms", "wake_beside_replacement": "successors"}
_PATHS |= {"starve": "lowered limits", "kill_beside_a_function": "successors beside pure functions"}
_ELASTIC_PATHS = "crowded machines", "new spares", "moves", "moves by restart", "scaled"


class Violation(NamedTuple):
    promise: str
    detail: str


@dataclass
class Call:
    begin: Event
    end: Event = field(default_factory=dict)  # empty if it never ended
    noticed: bool = False  # the mesh set about recovering by itself
    noticed_at: float = 0.0  # at first, which is after its end if the mesh was idle
    replaced: bool = False  # it gave up the workers of cancelled work
    cancelled: bool = False  # by a signal's handler

    @property
    def span(self) -> tuple[float, float]:
        return self.begin["time"], self.end.get("time", math.inf)

    @property
    def succeeded(self) -> bool:
        return bool(self.end) and not self.end["raised"]

    @property
    def kind(self) -> str:
        """Its job, and which sort of that job."""
        begin = self.begin
        words = begin["job"], begin.get("way"), begin.get("damage") and "from a damaged source"
        words += (begin.get("change") and "from a changing source",)
        words += (begin.get("room") and "to a disk that fills",)
        return " ".join(filter(None, (*words, begin.get("big") and "big")))

    def __str__(self) -> str:
        return f"{self.begin} -> { ({k: v for k, v in self.end.items() if k != 'trace'}) }"


class History:
    """One lane's events, gathered into calls and faults."""

    def __init__(self, events: Sequence[Event]) -> None:
        self.events, self.calls, faults = events, list[Call](), dict[int, Event]()
        running: dict[str, Call] = {}
        before: dict[str, Call | None] = {}
        replacements = list[tuple[Event, Call, Call | None]]()
        for event in events:
            match event["kind"]:
                case "begin":
                    before[event["driver"]] = running.get(event["driver"])
                    running[event["driver"]] = Call(event)
                    self.calls.append(running[event["driver"]])
                case "end":
                    running[event["driver"]].end = event
                case "noticed":
                    call = running[event["driver"]]
                    call.noticed, call.noticed_at = True, call.noticed_at or event["time"]
                case "replaced":
                    running[event["driver"]].replaced = True
                    replacements.append((event, running[event["driver"]], before[event["driver"]]))
                case "handler" if event["did"] == "cancel":
                    running[event["driver"]].cancelled = True
                case "fault":
                    faults[event["fault"]] = _UNKNOWN | event
                case "struck":
                    faults[event["fault"]] |= {key: event[key] for key in event.keys() & _UNKNOWN}
                    faults[event["fault"]] |= {"time": event["since"]} if "since" in event else {}
                case "workers_ended":
                    faults[event["fault"]] |= {"ended": event["time"], "left": event["left"]}
                case "survivors_ended":
                    faults[event["fault"]]["lingering"] = event["left"]
                case "settled":
                    faults[event["fault"]]["until"] = event["time"]
        self.faults = list(faults.values())
        # It is news of a failure only where a call has just raised, and so has cancelled its work.
        for event, *calls in replacements:
            raised = {call.end.get("raised") for call in calls if call}
            event["is_news"] = not raised.isdisjoint([*_CUT_SHORT, "StoreError"])
            event["is_news"] |= any(x.cancelled or x.begin["job"] == "cancel" for x in calls if x)

    def during(self, call: Call) -> list[Event]:
        """The faults that were in force, or not yet repaired, at some time in a call."""
        begin, end = call.span
        return [fault for fault in self.faults if fault["time"] < end and begin < fault["until"]]

    def of(self, *jobs: str) -> list[Call]:
        return [call for call in self.calls if call.begin["job"] in jobs]

    def delays(self) -> Iterator[tuple[Event, str, float]]:
        """For each mesh that a fault doomed or failed, the seconds until its driver was told."""
        for fault in self.faults:
            doomed = fault["doomed"] if fault["harm"] != "kill_driver" else ()
            for driver in {*doomed, *self._failed_by(fault)}:
                yield fault, driver, self.mesh_at(driver, fault["time"])[1] - fault["time"]

    def _failed_by(self, fault: Event) -> Iterator[str]:
        """A mesh may fail though it was not doomed, as one may that was just starting."""
        if fault["confined"] or fault["harmless"]:
            return
        later = (other["time"] for other in self.faults if other["time"] > fault["time"])
        until = min([fault["until"], *later])
        for event in (e for e in self.events if fault["time"] < e["time"] < until):
            driver = event.get("driver")
            if _is_failure(event) and self.mesh_at(driver, fault["time"])[1] == event["time"]:
                yield driver

    def mesh_at(self, driver: str, time: float) -> tuple[list[Any], float]:
        """The workers that a driver had last been given, and when it heard that they were lost."""
        workers, lost = [], math.inf
        for event in (event for event in self.events if event.get("driver") == driver):
            if event.get("workers") and event["time"] <= time:
                workers, lost = event["workers"], math.inf
            elif _is_news(event):
                lost = min(lost, event["time"])
                if event["time"] > time:
                    break
        return workers, lost

    def error_times(self) -> Iterator[tuple[Call, float]]:
        """For each refusal, the seconds since the fault, or since the call began if later.

        That nothing is saved is an answer, for which a recovery that works may take its time.
        """
        for call in self.calls:
            recovering = call.noticed or call.begin["job"] == "recover"
            recovering |= call.replaced and call.begin["automatic"]
            raised = call.end.get("raised")
            if raised in _REFUSALS and not (recovering and raised == "NotSavedError"):
                begin, end = call.span
                yield call, end - max([begin, *(fault["time"] for fault in self.during(call))])


def _is_news(event: Event) -> bool:
    """A driver heard that its mesh had failed, or had closed it anyway, or was itself replaced."""
    closed = event.get("workers") == [] or event.get("job") == "open"
    return closed or _is_failure(event)


def _is_failure(event: Event) -> bool:
    is_told = event["kind"] == "noticed" or event.get("raised") == "MeshError"
    return is_told or event.get("is_news", False)


def right(history: History) -> Iterator[str]:
    for call in history.calls:
        end = call.end
        if "mismatch" in end or ("want" in end and end["got"] != end["want"]):
            yield f"a wrong value: {call}"
        if "tolerance" in end and not end["error"] <= end["tolerance"]:
            yield f"beyond the tolerance: {call}"
    for event in history.events:
        if event["kind"] == "handler" and event.get("got") != event.get("want"):
            yield f"a signal's handler read a wrong value: {event}"


def repeatable(histories: Sequence[History]) -> Iterator[str]:
    seen = defaultdict(set)
    for call in (call for history in histories for call in history.calls):
        if "same_as" in call.end:
            seen[call.end["same_as"]].add(call.end["got"])
    yield from (f"{what} gave {sorted(bits)}" for what, bits in seen.items() if len(bits) > 1)


def saved(history: History) -> Iterator[str]:
    """A load gives a version that someone saved, and none older than one known to be there."""
    saves, known = defaultdict(list), defaultdict(lambda: math.inf)
    for call in history.of(*_SAVES):
        saves[call.begin["name"]].append(call)
    for call in history.of(*_SAVES, *_LOADS):  # its save returned, or it was loaded
        if call.succeeded:
            token = (call.begin | call.end)["token"]
            known[token] = min(known[token], call.span[1])
    for load in history.of(*_LOADS):
        begin, end = load.span
        own = saves[load.begin["name"]]
        returned = [save for save in own if known[save.begin["token"]] < begin]
        if load.end.get("raised") == "NotSavedError" and returned:
            yield f"an acknowledged save is said not to exist: {load}"
        readable = [fault["readable"] for fault in history.during(load)]
        is_refused = load.end.get("raised") == "StoreError" and not excuse(history, load)
        if is_refused and readable and all(readable):
            yield f"a load was refused, with only one disk harmed: {load}"
        if load.succeeded:
            source = next((x for x in own if x.begin["token"] == load.end["token"]), None)
            if source is None or source.span[0] > end:
                yield f"a version that nobody had saved under this name: {load}"
            elif newer := [save for save in returned if save.span[0] > source.span[1]]:
                yield f"an acknowledged save was lost: {newer[-1]}, then {load}"
    for event in (event for event in history.events if event["kind"] == "verified"):
        for name, own in saves.items():
            is_owed = any(known[save.begin["token"]] < event["began"] for save in own)
            if is_owed and name not in event["whole"]:
                yield f"an acknowledged save is missing, or short of copies after repair: {name}"


def written(history: History) -> Iterator[str]:
    """A write that returns is all there. One that fails leaves each element old or right, and no
    new file that opens."""
    for call, looks in _writes(history):
        if not looks:
            yield f"nobody looked at the target: {call}"
        if call.succeeded and call.begin["damage"] and not call.end.get("saw_damage"):
            yield f"a write from a damaged source returned: {call}"
        for poll in looks:
            if poll["holds"] not in _may_hold(call) and not _was_cut_at_its_end(call, poll):
                yield f"the target holds {poll['holds']} at {poll['time']}: {call}"


def _writes(history: History) -> Iterator[tuple[Call, list[Event]]]:
    looks = [event for event in history.events if event["kind"] == "file"]
    for call in history.of("write_file"):
        yield call, [poll for poll in looks if poll["seed"] == call.begin["seed"]]


def _may_hold(call: Call) -> list[list[str] | None]:
    if call.succeeded and not call.end.get("saw_damage"):
        return [["right"]]
    if call.begin["way"] == "xarray r+":
        return [["old"], ["old", "right"], ["right"]]
    return [None if "new" in call.begin["way"] else ["old"]]


def _was_cut_at_its_end(call: Call, poll: Event) -> bool:
    """Ctrl-C or the driver's death may come once all is written. docs/writing.md says that a whole
    staged write may then be all that is left of an overwrite."""
    is_cut = not call.end or call.end["raised"] in _CUT_SHORT
    is_whole = poll["holds"] == ["right"] or (
        poll["holds"] is None and poll["has_whole_staged_write"]
    )
    return is_cut and is_whole and not call.begin["damage"]


def never_hangs(history: History) -> Iterator[str]:
    for call in history.calls:
        (begin, end), faults = call.span, history.during(call)
        killed = [f for f in faults if (f["harm"], f["target"]) == ("kill_driver", _by(call))]
        end = end if call.end else min((f["time"] for f in killed), default=math.inf)
        if end - begin > PATIENCE:
            yield f"a hang: {call}"
    for fault, driver, seconds in history.delays():
        if seconds > PROMISE:
            yield f"{driver} heard after {seconds:.1f} s of {fault}"
    for call, seconds in history.error_times():
        if seconds > PROMISE:
            yield f"an error after {seconds:.1f} s: {call}"
    for fault in history.faults:
        is_late = fault.get("left") or fault.get("ended", 0) > fault["time"] + PROMISE
        is_late = is_late and not _waited_for_a_link(history, fault)
        if is_late or fault.get("lingering") or fault["strays"]:
            yield f"workers outlived their mesh: {fault}"
    for event in history.events:
        if event["kind"] == "stuck":
            yield f"waited in vain at {event['time']} for {event['waiting_for']}"


def _waited_for_a_link(history: History, fault: Event) -> bool:
    """Whether the workers that a fault left were all still their mesh's, as its next list shows.

    A mesh lists them only once its replacement has caught up. That must wait while a link is cut,
    and a lane heals the link only after it has looked for these workers.
    """
    due, left = fault["time"] + PROMISE, set(fault.get("left", ()))
    cuts = (x for x in history.faults if x["harm"] in _CUTS_A_LINK and x["hit"])
    later = [e for e in history.events if e["kind"] == "workers" and e["time"] > fault["time"]]
    lists = (next((e for e in later if e["driver"] == x), {}) for x in fault["doomed"])
    kept = {pid for event in lists for pid, _ in event.get("workers", ())}
    return bool(left) and left <= kept and any(x["time"] < due < x["until"] for x in cuts)


def failed_is_silent(history: History) -> Iterator[str]:
    for call in history.of("read_failed"):
        if call.succeeded:
            yield f"a failed mesh returned an array: {call}"


def no_false_alarm(history: History) -> Iterator[str]:
    """Only the library's own errors, and only while something is wrong."""
    for call in history.calls:
        raised, faults = call.end.get("raised"), history.during(call)
        failed = call.noticed or call.replaced
        if call.succeeded and not call.replaced and call.noticed_at > call.span[1]:
            # A reserve can take over before the next call, for a fault that followed this one.
            faults = faults + [
                x for x in history.faults if call.span[1] <= x["time"] < call.noticed_at
            ]
        if "refusal" in call.end and not excuse(history, call):
            yield f"a program was refused that should fit: {call}"
        expected = [None, "KeyboardInterrupt", *_REFUSALS, *["CancelledError"] * call.cancelled]
        if raised not in expected and not excuse(history, call):
            yield f"not one of the library's errors: {call}\n{call.end.get('trace')}"
        elif not failed and _was_forestalled(history, call):
            continue
        elif (failed or raised in _REFUSALS[:2]) and all(f["harmless"] for f in faults):
            yield f"a failure with no cause: {call}"
        elif (failed or raised == "MeshError") and all(_spares(f, call) for f in faults):
            yield f"a mesh failed for a disk's trouble, or for another mesh's: {call}"


def _was_forestalled(history: History, call: Call) -> bool:
    """Whether a save kept its arrays, and was refused for one that its mesh may not have seen."""
    message, name, (begin, end) = call.end.get("message", ""), call.begin.get("name"), call.span
    if call.end.get("raised") != "StoreError" or "have been saved as" not in message:
        return False
    own = [x for x in history.calls if _by(x) == _by(call) and x.span[0] < begin]
    opened = next((x for x in reversed(own) if x.begin["job"] == "open"), call)
    earlier = [x for x in history.of(*_SAVES) if x.begin["name"] == name and x.span[0] < end]
    if not all(fault["harmless"] for fault in history.during(opened)):
        return any(x is not call for x in earlier)  # It may not have reached the store then.
    looks = [x for x in own if x.span[0] > opened.span[0] and x.begin.get("name") == name]
    looks = [x for x in looks if x.succeeded or "have been saved as" in x.end.get("message", "")]
    by_any = max(x.span[0] for x in (opened, *looks))
    by_saves = max(x.span[0] for x in (opened, *looks) if x.begin["job"] not in _LOADS)
    # A load shows only the saves that were committed.
    rivals = (x for x in earlier if _by(x) != _by(call))
    return any(x.span[1] > (by_any if x.succeeded else by_saves) for x in rivals)


def excuse(history: History, call: Call) -> str | None:
    """Why the documents allow an error that would otherwise break a promise. Each is counted."""
    raised, refusal = call.end.get("raised"), call.end.get("refusal")
    message = (refusal or call.end).get("message", "")
    faults = [f for f in history.during(call) if _by(call) in (*f["doomed"], *f["troubled"])]
    harms = {fault["harm"] for fault in faults}
    if refusal and not raised and _is_beyond_any_schedule(refusal):
        return "a transform's workspace"
    if "fill_spill" in harms and (refusal or raised == "PlanError") and "spill to a" in message:
        return "a mesh that started while its spill disk was full"
    if harms.intersection(_SPOILS_SPILL) and raised == "StoreError" and "spilled to" in message:
        return "a full or damaged spill disk"
    if raised == "MeshError" and "time_out" in harms and "would get no further" in message:
        return "a job that ran out of time with nothing checkpointed"
    return None


def _is_beyond_any_schedule(refusal: Event) -> bool:
    """A transform's workspace cannot be spilled, and docs/memory.md says when that is refused."""
    return refusal["is_transform"] and refusal["needed"] > refusal["limit"] + _WORKSPACE


def _spares(fault: Event, call: Call) -> bool:
    waiting = fault["troubled"] if fault["harm"] == "cut_link_for_a_while" else ()
    is_struck = _by(call) in (*fault["doomed"], *waiting)
    return fault["harmless"] or (fault["confined"] and not is_struck)


def keeps_its_workers(history: History) -> Iterator[str]:
    """A link that comes back is waited for, unless another fault strikes the mesh meanwhile. And a
    job is kept until shortly before its time limit."""
    for fault in (fault for fault in history.faults if fault["harm"] == "cut_link_for_a_while"):
        begin, end, drivers = fault["time"], fault["until"], fault["troubled"]
        others = (x for x in history.faults if begin < x["time"] < end and x["doomed"] == drivers)
        end = min([end, *(other["time"] for other in others)])
        for event in (e for e in history.events if begin < e["time"] < end):
            has_failed = event["kind"] == "noticed" or event.get("raised") == "MeshError"
            if event.get("driver") in drivers and has_failed and not event.get("waits"):
                yield f"a link that came back cost a mesh its workers: {event}"
    for event in history.events:
        if event["kind"] == "moved" and event["left"] > event["limit"] / 2 + 1:
            yield f"a job was given up with most of its time left: {event}"


def outlives_its_head(history: History) -> Iterator[str]:
    for driver, failure in _spared(history):
        if failure:
            yield f"{driver} had no worker on the lost head, and failed: {failure}"


def _spared(history: History) -> Iterator[tuple[str, Event | None]]:
    """Each mesh that had to go on, and its failure, if that came before a close or a fault."""
    for fault in history.faults:
        for driver in fault["spared"]:
            others = (x["time"] for x in history.faults if driver in x["doomed"])
            end = min([fault["until"], *(time for time in others if time > fault["time"])])
            own = (e for e in history.events if e.get("driver") == driver and _is_news(e))
            news = next((e for e in own if fault["time"] < e["time"] < end), None)
            yield driver, news if news and _is_failure(news) else None


def cancels(history: History) -> Iterator[str]:
    for call, seconds in _cancellings(history):
        if seconds > _CANCELLING:
            yield f"cancelled work went on for {seconds:.1f} s: {call}"


def _cancellings(history: History) -> Iterator[tuple[Call, float]]:
    """Those during which no fault held up the driver, its workers or a disk."""
    for call in (call for call in history.calls if "cancelled_in" in call.end):
        faults = history.during(call)
        harms = {fault["harm"] for fault in faults}
        if harms <= {*_SPARES_DISKS} - {"pause_driver"} and all(_spares(f, call) for f in faults):
            yield call, call.end["cancelled_in"]


def private(history: History) -> Iterator[str]:
    """A second user can do all that is his own business, and nothing else."""
    for event in history.events:
        if event["kind"] == "attempt" and event["worked"] != event["is_allowed"]:
            yield f"a second user could{' not' * event['is_allowed']} {event['what']}: {event}"


def recovers(history: History) -> Iterator[str]:
    """`recover()` works, and with on_failure="recover" the program sees no `MeshError`."""
    for call in history.calls:
        job, faults = call.begin["job"], history.during(call)
        promised = job == "recover" or (call.begin["automatic"] and job != "open")
        excused = any(fault["beyond"] for fault in faults) or excuse(history, call)
        if promised and call.end.get("raised") == "MeshError" and not excused:
            yield f"it did not recover: {call}"


def bounded(history: History) -> Iterator[str]:
    for call in history.calls:
        if memory := call.end.get("memory"):
            added, shard = memory["added"], memory["shard"]
            if added > shard + max(0.1 * shard, _FLOOR):
                yield f"a redistribution added more than 1.1 shards: {call}"
            elif not memory["kept"] and memory["source"] + added >= 1.5 * shard:
                yield f"source, result and buffers reached 1.5 shards: {call}"
        if (growth := call.end.get("growth")) and growth["added"] > growth["limit"] + _CONSTANT:
            yield f"a worker passed its memory_limit by more than the constant: {call}"


def leaves_nothing(history: History) -> Iterator[str]:
    """A mesh takes its pins and checkpoints with it, and no version stays that has no name."""
    for call in history.of("close", "give_up"):
        is_able = all(fault["harm"] in _SPARES_DISKS for fault in history.during(call))
        if call.end.get("left") and is_able:
            yield f"a mesh left something in the store: {call}"
    for event in history.events:
        if event["kind"] == "swept" and event["left"]:
            yield f"this stays in the store for good: {event['left']}"


def complete(history: History) -> Iterator[str]:
    """A record that stops short would prove nothing."""
    last = [event for event in history.events if event["kind"] == "over"]
    if not last or any(status != 0 for status in last[0]["exits"].values()):
        yield f"the lane or one of its drivers did not end well: {last}"
    elif missing := set(last[0].get("promised", ())) - {event["kind"] for event in history.events}:
        yield f"the lane's last looks at the store are missing: {sorted(missing)}"


def _by(call: Call) -> str:
    return call.begin["driver"]


_CHECKS = [right, saved, never_hangs, failed_is_silent, no_false_alarm, recovers, bounded]
_CHECKS += [outlives_its_head]
_CHECKS += [written, keeps_its_workers, cancels, private, leaves_nothing, complete]


def check(lanes: dict[str, History]) -> list[Violation]:
    found = [Violation("repeatable", text) for text in repeatable(list(lanes.values()))]
    for name, history in lanes.items():
        found += (Violation(c.__name__, f"{name}: {text}") for c in _CHECKS for text in c(history))
    return found


def unreached(lanes: dict[str, History], jobs: Sequence[str]) -> Iterator[Violation]:
    """Refusing everything would keep most promises. So each of `jobs` must succeed somewhere, as
    must every sort of them that was tried."""
    if jobs and any("spill" in name for name in lanes):
        jobs = *jobs, *SPILL_JOBS
    calls = [call for history in lanes.values() for call in history.of(*jobs)]
    wanted = {*jobs, *(call.kind for call in calls)}
    reached = {x for call in calls if call.succeeded for x in (call.kind, call.begin["job"])}
    for kind in sorted(wanted - reached):
        yield Violation("unreached", f"this never succeeded: {kind}")
    logged = [x for name, x in lanes.items() if "mpi" not in name]  # MPI has no replacements.
    paths = {_PATHS.get(x["harm"]) for history in logged for x in history.faults if x["hit"]}
    paths |= {"reserves" for name in lanes if "local" in name and "successors" in paths}
    paths |= {f"{x} checkpoints" for x in ("shared", "joined") for name in lanes if "pure" in name}
    emptied = (x for name, y in lanes.items() if "cluster" in name for x in y.faults if x["hit"])
    paths |= {"repairs" for x in emptied if x["harm"] == "empty_disk"}
    paths |= {x for name in lanes if "elastic" in name for x in _ELASTIC_PATHS}
    paths |= {x for x in ("resumed", "resumed writes") for name in lanes if "resume" in name}
    for path in sorted(paths - {None, *_paths(logged)}) if jobs else ():
        yield Violation("unreached", f"no mesh took this path: {path}")


def _paths(histories: Sequence[History]) -> Counter[str]:
    found = Counter(e["name"] for x in histories for e in x.events if e["kind"] == "path")
    return found + Counter("outlived its head" for x in histories for y in _spared(x) if not y[1])


def summary(histories: Sequence[History]) -> str:
    calls = [call for history in histories for call in history.calls]
    faults = [fault for history in histories for fault in history.faults]
    harms = Counter(fault["harm"] for fault in faults if fault["hit"])
    missed = Counter(fault["harm"] for fault in faults if not fault["hit"])
    on_top = sum(b["time"] < a["until"] for h in histories for a, b in pairwise(h.faults))
    heard: dict[str, float] = {}
    for fault, _, seconds in (delay for history in histories for delay in history.delays()):
        heard[fault["harm"]] = max(seconds, heard.get(fault["harm"], 0.0))
    lines = [f"{harms.total()} faults struck, {on_top} on top of another; missed: {dict(missed)}"]
    for harm, count in sorted(harms.items()):
        told = f", the driver told within {heard[harm]:.1f} s" if harm in heard else ""
        lines.append(f"  {count:4} {harm}{told}")
    memories = [call.end["memory"] for call in calls if "memory" in call.end]
    growths = [call.end["growth"] for call in calls if "growth" in call.end]
    worst = {
        "slowest error, s": [s for history in histories for _, s in history.error_times()],
        "last worker to end, s": [f["ended"] - f["time"] for f in faults if "ended" in f],
        "longest call, s": [call.span[1] - call.span[0] for call in calls if call.end],
        "longest to cancel, s": [s for history in histories for _, s in _cancellings(history)],
        "MiB beyond memory_limit": [(x["added"] - x["limit"]) / 2**20 for x in growths],
        "shards added, source kept": [m["added"] / m["shard"] for m in memories if m["kept"]],
        "shards in all, source given up": [
            (m["source"] + m["added"]) / m["shard"] for m in memories if not m["kept"]
        ],
    }
    lines += [f"{what}: {max(own, default=0):.2f}, of {len(own)}" for what, own in worst.items()]
    lines.append(f"finished: {dict(Counter(c.kind for c in calls if c.succeeded))}")
    lines.append(f"raised: {dict(Counter(filter(None, (c.end.get('raised') for c in calls))))}")
    excuses = [excuse(history, call) for history in histories for call in history.calls]
    queued = (
        event for history in histories for event in history.events if event["kind"] == "queued"
    )
    excuses += ("a new mesh queued for its machines while one was lost" for _ in queued)
    waits = [x for history in histories for x in history.faults if _waited_for_a_link(history, x)]
    excuses += ["survivors waited beside a replacement for a cut link"] * len(waits)
    lines.append(f"excused: {dict(Counter(filter(None, excuses)))}")
    lines.append(f"paths of recovery: {dict(_paths(histories))}")
    lines.append(f"recovered unasked: {sum(call.noticed and call.succeeded for call in calls)}")
    return "\n".join([*lines, *_summary_of_writes(histories), *_summary_of_events(histories)])


def _summary_of_events(histories: Sequence[History]) -> Iterator[str]:
    events = [event for history in histories for event in history.events]
    yield f"handlers: {dict(Counter(e['did'] for e in events if e['kind'] == 'handler'))}"
    attacks = (e["what"] for e in events if e["kind"] == "attempt" and not e["is_allowed"])
    yield f"a second user's attacks: {dict(Counter(attacks))}"
    said = [event["message"] for event in events if event["kind"] == "logged"]
    yield f"links that came back: {sum('the link is back' in text for text in said)}"
    yield f"time limits outlived: {sum(event['kind'] == 'moved' for event in events)}"


def _summary_of_writes(histories: Sequence[History]) -> Iterator[str]:
    writes = [write for history in histories for write in _writes(history)]
    struck = Counter(
        f"{call.begin['way']}, {call.end.get('raised', 'killed') or 'recovered'}"
        for call, _ in writes
        if call.noticed or not call.succeeded
    )
    yield f"writes that a fault struck: {dict(sorted(struck.items()))}"
    late = sum(
        any(x["holds"] not in _may_hold(call) for x in looks)
        for call, looks in writes
        if all(_was_cut_at_its_end(call, x) for x in looks)
    )
    yield f"writes that were cut short when already whole: {late}"
    changed = [call for call, _ in writes if call.begin.get("change") and call.succeeded]
    seen = sum("saw_damage" in call.end for call in changed)
    yield f"sources that changed during a write: {len(changed)}, and were refused: {seen}"
    cramped = [call for call, _ in writes if call.begin.get("room") and call.succeeded]
    seen = sum("saw_damage" in call.end for call in cramped)
    yield f"targets with little room: {len(cramped)}, and were refused: {seen}"


def read(folders: Sequence[Path]) -> dict[str, History]:
    return {folder.name: History(Reader(folder).events()) for folder in folders}


def report(folders: Sequence[Path], jobs: Sequence[str] = ()) -> int:
    lanes = read(folders)
    violations = [*check(lanes), *unreached(lanes, jobs)]
    for promise, detail in violations:
        print(f"BROKEN {promise}: {detail}")
    for name, history in lanes.items():
        samples = [event for event in history.events if event["kind"] == "run_queue"]
        print(f"{name}: {len(history.calls)} calls; run queue: {run_queue.summary(samples)}")
    print(summary(list(lanes.values())), f"{len(violations)} violations", sep="\n")
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(report([*map(Path, sys.argv[1:])], JOBS))
