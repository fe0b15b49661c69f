"""Checks records against the numbered rows of promises.md. It reads nothing else.

    python -m tests.history.check DIR/WORLD ...

Each rule yields (promise, event, what is wrong). An error is a refusal, which the brief allows, as
long as a fault explains it. What a refusal cannot excuse is said in each rule.
"""

import itertools
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path

from tests.history import files, record
from tests.support import run_queue

TOLD = 30  # seconds from a fault to the error
HANG = 180  # seconds in one call, recoveries and an overloaded machine included
SETTLED = 45  # seconds after a fault's start or end, for which it explains a refusal
TOLERANCE = 1e-12
OWN_ERRORS = {"MeshError", "StoreError"}
# A stopped agent cannot end its workers.
PAUSES = "pause", "freeze", "pause_process", "pause_writer", "oversleep"
SLOW = "keeping the others waiting"  # A machine that is starved of cores may be, at any time.
FORESTALLED = "has not seen that version", "was made and removed"
UNREAD = "could not read the store as it opened"
RULES = []


def rule(function):
    RULES.append(function)
    return function


class History:
    """A call is its `invoke` and its outcome together. One with no outcome ends with its driver."""

    def __init__(self, events):
        self.events, self.of, calls = events, defaultdict(list), {}
        for event in events:
            self.of[event["event"]].append(event)
        last, exits = events[-1]["t"], {x["who"]: x["t"] for x in self.of["exit"]}
        for x in self.of["invoke"]:
            calls[x["call"]] = x | {"event": "open", "end": exits.get(x["who"], last), "kinds": []}
        for x in self.of["ok"] + self.of["error"]:
            calls[x["call"]] |= x | {"t": calls[x["call"]]["t"], "end": x["t"]}
        self.calls, self.last, self.exits = list(calls.values()), last, exits
        healed = {x["number"]: x["t"] for x in self.of["healed"]}
        self.faults = [
            x | {"end": healed.get(x["number"], last) if "number" in x else x["t"]}
            for x in self.of["fault"]
        ]
        self.recovers = {x["who"]: x["recovers"] for x in self.of["client"]}

    def where(self, op, event=None):
        return [x for x in self.calls if x["op"] == op and event in (None, x["event"])]

    def faults_near(self, call, before=SETTLED):
        return [x for x in self.faults if x["t"] <= call["end"] and call["t"] <= x["end"] + before]

    def are_many_out(self, call):
        return any(x.get("is_many") or x["kind"] == "split" for x in self.faults_near(call))

    def awake(self, who, start, end):
        """The seconds between two times, less those for which this driver was suspended."""
        naps = [x for x in self.faults if x.get("suspends") and x["who"] == who]
        return end - start - sum(max(0, min(end, x["end"]) - max(start, x["t"])) for x in naps)

    def away(self, who, start, end):
        """The seconds between two times in which an analyst asked nothing of its mesh."""
        spans = [
            (max(start, x["began"]), min(end, x["t"])) for x in self.of["away"] if x["who"] == who
        ]
        total, reached = 0, start
        for began, ended in sorted(spans):  # One may lie within another.
            total += max(0, ended - max(began, reached))
            reached = max(reached, ended)
        return total

    def writes(self):
        """Of the analysts' files, by the analysts and by other programs."""
        guests = [x | {"t": x["began"], "event": x["outcome"]} for x in self.of["guest"]]
        return self.where("write") + guests

    def went_on(self, who, worker, fault):
        """Whether a mesh that recovers was next seen with this worker, beside replacements. The
        struck ones must have been replaced."""
        if not self.recovers.get(who) or fault["event"] != "fault":
            return False
        later = (x for x in self.of["workers"] if x["who"] == who and x["t"] > fault["t"])
        is_struck = worker == fault.get("worker") or worker[0] == fault.get("machine")
        return not is_struck and worker in next(later, {"workers": []})["workers"]

    def spared(self):
        """For each mesh that a fault must spare, and that no other struck: the signs of failure."""
        for fault in self.faults:
            for who in fault.get("spares", ()):
                own = [x for x in self.calls if x["who"] == who and x["end"] > fault["t"]]
                ends = [x["t"] for x in own if x["op"] in ("close", "release", "open", "recover")]
                for x in self.faults_near({"t": fault["t"], "end": fault["end"] + 5}, before=10):
                    is_aimed = x.get("who") == who and x["kind"] not in ("doze", "dawdle")
                    if x is not fault and (is_aimed or x.get("may_fail")):
                        ends += [x["t"]] * (who not in x.get("spares", ()))
                end = min([fault["end"] + 5, *ends])
                logs = [x for x in self.of["log"] if x["who"] == who and fault["t"] < x["t"] < end]
                signs = [x for x in logs if "after:" in x["text"] and SLOW not in x["text"]]
                signs += [x for x in own if "MeshError" in x["kinds"] and x["end"] < end]
                if signs or end > min(fault["end"], fault["t"] + 25):
                    yield fault, signs

    def paths(self):
        """How often each path of recovery was reached."""
        spared = (f"outlived a {fault['path']}" for fault, signs in self.spared() if not signs)
        return Counter([*(x["name"] for x in self.of["path"]), *spared])

    def waits(self):
        """For each mesh that a fault doomed: the seconds that calls went on before it was told."""
        for fault in self.faults:
            for who in fault.get("dooms", ()):
                own = [x for x in self.calls if x["who"] == who and x["end"] > fault["t"]]
                news = [x["end"] for x in own if "MeshError" in x["kinds"]]
                news += [x["t"] for x in own if x["op"] in ("close", "recover", "open", "release")]
                # A recovery that was logged just before counts, unless it is known to have ended.
                starts = [x["t"] for x in self.of["workers"] if x["who"] == who and x["workers"]]
                since = max([fault["t"] - 20, *(t for t in starts if t < fault["t"])])
                news += [
                    x["t"]
                    for x in self.of["log"] + self.of["workers"]
                    if x["who"] == who and x["t"] > (since if "text" in x else fault["t"])
                    if "workers" in x or any(word in x["text"] for word in ("after:", "link"))
                ]
                told = min([*news, self.exits.get(who, self.last)])
                ends = [min(x["end"], told) for x in own if x["t"] < told and x["op"] != "remove"]
                span = who, fault["t"], max([fault["t"], *ends])
                yield fault, who, self.awake(*span) - self.away(*span)


@rule
def right_values(history):
    promises = {"partials": "P3", "read": "P8", "read_held": "P46"}
    for call in history.calls:
        if call["event"] == "ok" and "want" in call and call.get("got") not in call["want"]:
            promise = call.get("promise") or promises.get(call["op"], "P1")
            yield promise, call, "a value that is not NumPy's"
    first = {}
    for call in history.where("rounding", "ok"):
        if not call["off"] <= TOLERANCE:
            yield "P1", call, "outside the tolerance"
        if first.setdefault((call["seed"], *call["shape"]), call["bits"]) != call["bits"]:
            yield "P2", call, "other bits than before on this mesh shape"


@rule
def whole_versions(history):
    saves = {x["number"]: x for x in history.where("save")}
    for load in history.where("load", "ok"):
        if load["number"] is not None:
            save = saves.get(load["number"])
            if not save or save["name"] != load["name"] or save["t"] > load["end"]:
                yield "P8", load, "a version that nobody had saved under this name"
            elif load.get("got", save["digest"]) != save["digest"]:
                yield save.get("promise", "P8"), load, "a version that is not whole"


@rule
def never_older(history):
    """Each name is a register. A save or a removal that did not return may land at any time.

    A version is `current` by the first end of any call that vouches for it, and still current at
    the last start of one. No other version may be proven current in between.
    """
    names = defaultdict(list)
    for call in history.calls:
        if call["op"] in ("save", "remove") or (call["op"], call["event"]) == ("load", "ok"):
            names[call["name"]].append(call)
    for calls in names.values():
        versions, absences = defaultdict(list), [(-math.inf, -math.inf)]
        for call in calls:
            is_sure = call["event"] == "ok" and not call.get("status")
            span = call["t"], call.get("found", call["end"]) if is_sure else math.inf
            if call["op"] == "remove":
                absences.append(span)
            elif call["number"] is not None:
                versions[call["number"]].append(span)
        zones = {k: (min(x[1] for x in v), max(x[0] for x in v)) for k, v in versions.items()}
        zones |= {f"removal {k}": span[::-1] for k, span in enumerate(absences[1:])}

        def replaced(own, since, until, zones=zones):
            later = (k for k, (by, still) in zones.items() if since < still and by < until)
            return next((k for k in later if k != own), None)

        for load in (x for x in calls if x["op"] == "load"):
            promise, number = "P5" if "without" in load else "P4", load["number"]
            if number is not None and (other := replaced(number, zones[number][0], load["t"])):
                yield promise, load, f"it gave {number}, which {other} had replaced"
            if number is None:
                saved = {k: zone for k, zone in zones.items() if k in versions}
                spans = (x for x in absences if x[0] < load["end"])
                if all(replaced(None, end, load["t"], saved) for _, end in spans):
                    yield promise, load, "it said that nothing is saved, and something was"


@rule
def blank_machines_refuse(history):
    """While only blank machines are up there is no store, so no save or load may return."""
    for alone, call in itertools.product(history.of["alone"], history.calls):
        is_within = alone["began"] < call["t"] and call["end"] < alone["t"]
        if is_within and call["event"] == "ok" and call["op"].startswith(("save", "load")):
            yield "P106", call, "blank machines passed for a store"


@rule
def old_machines_bring_back_every_save(history):
    """Each save that returned, before the blank machines were alone or meanwhile, then loads."""
    for back in history.of["rejoined"]:
        since = max(x["t"] for x in history.of["alone"] if x["t"] < back["t"])
        loaded = {x["number"] for x in history.where("load", "ok") if x["t"] > since and "got" in x}
        for save in history.where("save", "ok"):
            if save["name"] in back["names"] and save["number"] not in loaded:
                yield "P4", save, "it was not found once the old machines were back"


@rule
def restorable(history):
    """A load may be refused only while more than one machine is out."""
    for load in history.where("load", "error") + history.where("read_held", "error"):
        if load.get("is_last") or (
            "StoreError" in load["kinds"] and not history.are_many_out(load)
        ):
            yield "P5" if load["op"] == "load" else "P46", load, "refused"
    for audit in history.of["audit"] if history.of["end"] else ():
        saved = {x["name"] for x in history.where("save", "ok")}
        for k in None, *range(audit["machines"]):
            tried = {x["name"] for x in history.where("load") if x.get("without", -1) == k}
            if saved - tried:
                yield "P5", audit, f"{len(saved - tried)} names could not be tried without {k}"


@rule
def store_tools(history):
    """Nothing is lost, so no tool may say so. At rest, and after a repair, all must be whole."""
    for tool in history.of["tool"]:
        lost = [x for x in tool["output"].splitlines() if "LOST" in x]
        if lost:
            yield "P50", tool, f"{len(lost)} such as {lost[0]}"
        elif tool["status"] is None:
            yield "P7", tool, "it did not end"
        elif "Traceback" in tool["output"]:
            yield "P20", tool, "it crashed"
        elif tool.get("is_final") and tool["status"]:
            yield "P50", tool, "the store is not whole at the end"
    for event in history.of["repaired"] + history.of["whole"]:
        if not event["is_whole"]:
            yield "P49", event, "the store or the cluster did not become whole again"
    for event in history.of["verified"]:  # A few damaged files may be ones that nothing needs.
        if event["is_whole"] and event["left"] > max(3, event["damaged"] / 2):
            yield "P93", event, f"verify passed a disk with {event['left']} damaged files"


@rule
def told_in_time(history):
    for fault, who, seconds in history.waits():
        if seconds > TOLD:
            yield "P6", fault, f"{who} went on for {seconds:.1f} s"


@rule
def workers_stop(history):
    """Those of a doomed mesh, unless they go on beside replacements; those that a mesh has given
    up; and those of one that has closed or whose driver has gone."""
    gone = defaultdict(list)  # A later worker of the same driver may have the same number.
    for x in history.of["gone"]:
        gone[x["who"], *x["worker"]].append(x["t"])
    ends = [(x, who, x["t"]) for x in history.faults for who in x.get("dooms", ())]
    ends += [(x, x["who"], x["t"]) for x in history.where("close", "ok") + history.of["exit"]]
    ends += [(x, x["who"], x["t"]) for x in history.of["workers"] if x["workers"]]
    for cause, who, start in ends:
        seen = [x for x in history.of["seen"] if x["who"] == who and x["t"] < start]
        seen = [x for x in seen if x["workers"]]
        for worker in seen[-1]["workers"] if seen else ():
            if worker in cause.get("workers", ()) or history.went_on(who, worker, cause):
                continue
            end = min((t for t in gone[who, *worker] if t >= seen[-1]["t"]), default=history.last)
            near = history.faults_near({"t": start, "end": end}, before=0)
            paused = {x["machine"] for x in near if x["kind"] in PAUSES}
            # Beside a paused worker of Dask's, all is stopped. The time counts from its waking.
            naps = (x for x in near if (x["kind"], x.get("way")) == ("lose_dask_worker", "pause"))
            since = max(
                [start, *(x["t"] + x["seconds"] for x in naps if x["machine"] == worker[0])]
            )
            if history.awake(who, since, end) > TOLD and worker[0] not in paused:
                yield "P6", cause, f"worker {worker} of {who} lived for {end - start:.1f} s more"


@rule
def sleepers_end_once_awake(history):
    for fault in (x for x in history.faults if x["kind"] == "oversleep"):
        own = (x for x in history.of["gone"] if x["t"] > fault["t"] and x["who"] == fault["who"])
        end = next((x["t"] for x in own if x["worker"] == fault["worker"]), history.last)
        if history.awake(fault["who"], fault["end"], end) > TOLD:
            yield "P132", fault, "a worker stayed beside its replacement"


@rule
def spared_meshes_go_on(history):
    """A mesh that recovers by itself would hide a needless failure from the other rules."""
    for fault, signs in history.spared():
        for sign in signs[:1]:
            yield fault["promise"], sign, f"a {fault['path']} cost a mesh its workers"


@rule
def loans_are_recalled(history):
    for event in history.of["recalled"]:
        if event["waited"] is None or event["waited"] > TOLD:
            yield "P140", event, "a borrower kept an older mesh waiting"


@rule
def meshes_keep_to_their_cores(history):
    for call in history.where("scale", "ok"):
        if not call["least"] <= call["cores"] <= call["wanted"]:
            yield "P241", call, f"it asked for {call['wanted']} cores, and has {call['cores']}"
    tenants = {x["who"]: x for x in history.of["client"] if "min_cores" in x}
    for event in (x for x in history.of["workers"] if x["who"] in tenants and x["workers"]):
        tenant, machines = tenants[event["who"]], {name for name, _ in event["workers"]}
        if len(machines) * tenant["width"] < tenant["min_cores"]:
            yield "P241", event, "it ran on fewer cores than min_cores"


@rule
def warned_nodes_leave(history):
    for event in history.of["left"]:
        if event["seconds"] > event["grace"] + TOLD:
            yield "P240", event, f"a node stayed for {event['seconds']:.0f} s after its notice"


@rule
def limits_are_lowered_for_kills(history):
    """The first read of each episode shows the limit that its mesh began with."""
    first = {}
    for call in history.where("starved", "ok"):
        own = (x for x in history.faults if call["who"] in x.get("dooms", ()))
        kills = sum(call["began"] < x["t"] < call["end"] for x in own)
        if call["held"] > call["most"] + 24 * 2**20:
            yield "P249", call, "a worker held more than its limit"
        if call["most"] < first.setdefault(call["began"], call["most"]) and kills < 3:
            yield "P249", call, f"the limit was lowered after {kills} kills"


@rule
def never_hangs(history):
    for call in history.calls:
        if (seconds := history.awake(call["who"], call["t"], call["end"])) > HANG:
            yield "P7", call, f"{seconds:.0f} s"
        elif seconds > call.get("limit", HANG) and not is_disturbed(history, call):
            yield call["promise"], call, f"it went on for {seconds:.0f} s"


def is_disturbed(history, call):
    """Whether a fault that the call did not ask for may have had the mesh recover during it."""
    faults = history.faults_near(call, before=0)
    return any(
        x.get("may_fail")
        or (
            x["kind"] in ("ctrl_c", "pause_worker", "kill_worker")
            and x["who"] == call["who"]
            and not x.get("is_wished")
        )
        for x in faults
    )


def was_overtaken_by_a_removal(history, save):
    """Such a save must raise, since one that returns is saved."""
    return "that name was removed while" in save["text"] and any(
        x["name"] == save.get("name") and x["t"] < save["end"] and save["t"] < x["end"]
        for x in history.where("remove")
    )


def last_looks(history, save):
    """The calls by which a save's mesh had last learnt of its name: its opening, and then the saves
    and loads that returned and the refusals that reached the script. No other error is a look."""
    own = [x for x in history.calls if x["who"] == save["who"] and x["t"] < save["t"]]
    if not (opened := next((x for x in reversed(own) if x["op"] == "open"), None)):
        return []
    # A call goes on to read what it was shown, and may fail in that.
    shown = [x["t"] for x in history.of["shown"] if x["who"] == save["who"]]
    same = (x for x in own if x["t"] > opened["t"] and x.get("name") == save["name"])
    return [opened] + [
        x
        for x in same
        if x["op"] != "remove"
        if x["event"] == "ok" or is_refusal(x) or any(x["t"] < t < x["end"] for t in shown)
    ]


def is_refusal(call):
    return "StoreError" in call["kinds"] and any(x in call["text"] for x in FORESTALLED)


def rivals_of(history, save):
    """The saves of that name by other meshes, which had begun before this one ended."""
    opened = [x["t"] for x in history.where("open") if x["who"] == save["who"]]
    since = max((t for t in opened if t < save["t"]), default=-math.inf)
    same = (x for x in history.where(save["op"]) if x["name"] == save["name"])
    return [x for x in same if x["t"] < save["end"] and (x["who"] != save["who"] or x["t"] < since)]


def was_forestalled(history, save):
    """Whether a save was rightly refused for another that its mesh may not have seen."""
    if "name" not in save or not is_refusal(save):
        return False
    if "have been saved as" not in save["text"]:
        return False  # To keep nothing takes a fault.
    looks = last_looks(history, save)
    shown = [x for x in looks if x["event"] == "ok" or is_refusal(x)]
    if looks and UNREAD in save["text"]:
        near = history.faults_near(looks[0], before=0)
        if not any(x.get("touches_store") or x.get("may_fail") for x in near):
            return False
        shown = shown[1:]
    # A load shows only saves that were committed. One that failed may have reached only some disks.
    by_loads = max((x["t"] for x in shown if x.get("number", 0) is not None), default=-math.inf)
    by_others = max((x["t"] for x in shown if x["op"] != "load"), default=-math.inf)
    for x in history.where("remove", "ok"):  # What has been removed keeps no save out.
        if x["name"] == save["name"] and x["status"] == 0 and x["end"] < save["t"]:
            by_loads = max(by_loads, x["t"])
    return any(
        x["end"] > by_loads if x["event"] == "ok" else x["end"] + SETTLED > by_others
        for x in rivals_of(history, save)
    )


@rule
def replaces_only_what_was_seen(history):
    """A save must not return over one that began after its mesh last looked, and had returned."""
    for save in history.where("save", "ok"):
        if not (looks := last_looks(history, save)):
            continue
        for rival in (x for x in rivals_of(history, save) if x["event"] == "ok"):
            removals = (x for x in history.where("remove") if x["name"] == save["name"])
            may_be_gone = any(rival["t"] < x["end"] and x["t"] < save["end"] for x in removals)
            if looks[-1]["end"] < rival["t"] and rival["end"] < save["t"] and not may_be_gone:
                yield "P45", save, f"it replaced {rival['number']}, which its mesh had not seen"


@rule
def errors_have_causes(history):
    for call in (x for x in history.calls if x["event"] == "error"):
        who, kinds = call["who"], set(call["kinds"])
        unseen = history.away(who, call["t"] - SETTLED, call["t"])
        near = history.faults_near(call, SETTLED + unseen)
        own = {x["kind"] for x in near if x.get("who") == who}
        fresh = near if "suspend_driver" in own else history.faults_near(call, 10 + unseen)
        may_fail = any(x.get("may_fail") for x in fresh)
        may_fail |= any(who in x.get("dooms", ()) for x in near)
        if "KeyboardInterrupt" in kinds and own & {"ctrl_c", "ctrl_c_in_close"}:
            continue
        if kinds & set(call.get("may_raise", ())) and call.get("advice", "") in call["text"]:
            continue
        rang = [x for x in history.faults_near(call, before=1) if x["kind"] == "alarm"]
        if kinds & {"TimeIsUp", "StoreError"} and any(x["who"] == who for x in rang):
            continue
        if "StoreError" in kinds and was_overtaken_by_a_removal(history, call):
            continue
        if "StoreError" in kinds and was_forestalled(history, call):
            continue
        if "NotSavedError" in kinds and call["op"] in ("load_state", "load_own"):
            yield "P4", call, "it said that nothing is saved, and this driver had saved it"
        elif call["op"] in ("read_persisted", "join_persisted") and "is gone" in call["text"]:
            yield "P57", call, "an array that was persisted still needed its file"
        elif call["op"] == "read_kept" and " gone" in call["text"]:
            yield "P57", call, "an array that was persisted did not outlast a fault"
        elif "MeshError" in kinds and "out of time" in call["text"]:
            yield "P34", call, "a mesh with a store did not outlive its time limit"
        elif call["op"] == "read_saved" and "is gone" in call["text"]:
            yield "P30", call, "an array that was saved still needed its file"
        elif not kinds & OWN_ERRORS:
            yield "P20", call, "an error that is not the library's own"
        elif "MeshError" in kinds and not may_fail:
            yield "P15" if "ctrl_c" in own else "P21", call, "the mesh failed, and nothing had"
        elif "MeshError" in kinds and (history.recovers[who] or call["op"] == "recover"):
            if not history.are_many_out(call):
                promise = next((x["outlived_by"] for x in near if "outlived_by" in x), "P14")
                yield promise, call, "the job did not carry on"
        elif "StoreError" in kinds and not history.are_many_out(call):
            if history.recovers[who]:
                yield "P14", call, "the job did not carry on"
            else:
                yield "P47", call, "refused, with at most one disk away"


@rule
def short_steps_stop(history):
    """Workers that are merely replaced after a cancel give right values, which hides a deadlock."""
    for log in (x for x in history.of["log"] if "replacing the workers of" in x["text"]):
        own = [x for x in history.calls if x["who"] == log["who"] and x["t"] < log["t"]]
        if cut := [x for x in own if x["event"] == "error" and x["op"] != "cancel"]:
            near = history.faults_near({"t": cut[-1]["t"], "end": log["t"]}, before=0)
            mine = {x["kind"] for x in near if x.get("who", log["who"]) == log["who"]}
            if cut[-1]["op"] == "large_moves" and mine <= {"ctrl_c", "alarm"}:
                yield "P15", log, "short steps did not stop when they were cancelled"


@rule
def memory_comes_back(history):
    for call in history.where("let_go", "ok"):
        if call["held"] > 2**20:
            yield "P102", call, f"a worker held {call['held']} bytes, with no array alive"


@rule
def drivers_survive(history):
    excused = {x["who"] for x in history.faults if x.get("kills")}
    excused |= {x["who"] for x in history.of["done"]}
    for event in history.of["exit"]:
        if event["who"] not in excused:
            yield "P20", event, "a driver ended unasked"


@rule
def files_are_whole(history):
    """After a write: the new array. After one that failed: that, or whatever was there."""
    allowed, writes, settled = defaultdict(lambda: {None}), history.where("zarr"), {}
    promises = {x["path"]: x.get("promise", "P54") for x in writes}
    for x in sorted(writes + history.of["file"], key=lambda x: x["t"]):
        if x["event"] == "file":
            if x["got"] not in allowed[x["path"]]:
                yield promises.get(x["path"], "P54"), x, "neither the old array nor the new"
            elif x.get("is_staged_write") and settled.get(x["path"]):
                yield "P54", x, "the write returned, and its array is only in a staged write"
        else:
            settled[x["path"]] = x["event"] == "ok"
            old = set() if x["event"] == "ok" else allowed[x["path"]]
            allowed[x["path"]] = {x["digest"], *old}


@rule
def writes_add_up(history):
    """An analyst's file is what its writes would leave, one after another. See files.py."""
    writes, spoilt = defaultdict(list), set()
    for write in history.writes():
        writes[write["path"]].append(write)
    for poll in history.of["look"]:
        made = [x for x in writes[poll["path"]] if x["t"] < poll["began"]]
        if poll["path"] not in spoilt and not files.is_explained(poll, made):
            spoilt.add(poll["path"])
            keys = "dry", "habit", "mode", "part", "harm", "event"
            story = [
                " ".join(x[key] for key in keys if key in x)
                for x in sorted(made, key=lambda x: x["t"])[1:]
            ]
            why = f"{Path(poll['path']).suffix} is not what these leave: {', '.join(story)}"
            yield promise_of(made), poll, why


def promise_of(writes):
    """The most particular promise about such writes."""
    last = max(writes, key=lambda x: x["t"])
    if last.get("dry"):
        return "P42"
    if any("part" in x for x in writes):
        return "P56" if last.get("is_replaced") else "P76"
    if "is_killed" in last and last["mode"] in files.REPLACING:
        return "P77"
    if any(x.get("is_bait") for x in writes):
        return "P71"
    if any(x is not last and last["t"] < x["end"] for x in writes):
        return "P70" if last["mode"] in ("add", "region") else "P56"
    if last["path"].endswith(".nc"):
        return "P72"
    return "P69" if last["event"] != "ok" and last["mode"] not in files.REPLACING else "P54"


@rule
def explanations_end_well(history):
    """A `skerry explain` that crashed has written nothing, but that shows nothing."""
    for call in history.where("write", "ok"):
        if call.get("status") and not any(x in call["output"] for x in call["may_raise"]):
            yield "P20", call, "`skerry explain` failed, and not with a refusal"


@rule
def guests_end_well(history):
    for guest in history.of["guest"]:
        is_honest = set(guest["kinds"]) & set(guest.get("may_raise", ())) or "is_killed" in guest
        if guest["outcome"] == "hung":
            yield "P7", guest, "a second writer hung"
        elif guest["outcome"] != "ok" and not is_honest:
            yield "P20", guest, "a second writer crashed, or got an error that is no refusal"


@rule
def reached(history):
    """Restarting everyone, or computing all again, would keep the other rules."""
    struck = {x["kind"] for x in history.faults if x.get("struck", True)}
    for event in history.of["wanted"]:
        for path in sorted({*event["paths"]} - {*history.paths(), *struck}):
            yield "unreached", event, path


@rule
def finished(history):
    for event in history.of["broken"]:
        yield "recorder", event, "it failed"
    if not history.of["end"]:
        yield "recorder", history.events[-1], "the run did not finish"


def violations(events):
    history = History(events)
    return [found for rule in RULES for found in rule(history)]


def counts(history):
    struck = Counter(x["kind"] for x in history.faults if x.get("struck", True))
    calls = Counter(x["event"] for x in history.calls)
    refusals = Counter(x["op"] for x in history.calls if "StoreError" in x["kinds"])
    yield f"faults: {struck.total()} {dict(struck.most_common())}"
    yield f"calls: {calls.total()} {dict(calls)}; StoreError in {dict(refusals)}"
    yield f"requests: {dict(Counter(x['op'] for x in history.calls).most_common())}"
    yield f"episodes: {dict(Counter(x['name'] for x in history.of['episode']).most_common())}"
    yield f"paths of recovery: {dict(sorted(history.paths().items()))}"
    saves, loads = (len(history.where(op, "ok")) for op in ("save", "load"))
    yield f"saves acknowledged: {saves}; loads checked: {loads}"
    waits = [seconds for *_, seconds in history.waits()]
    longest = max((history.awake(x["who"], x["t"], x["end"]) for x in history.calls), default=0)
    yield f"meshes doomed: {len(waits)}; longest until one was told: {max(waits, default=0):.1f} s"
    yield f"longest call: {longest:.1f} s"
    yield f"run queue: {run_queue.summary(history.of['run_queue'])}"


def report(folders):
    total = Counter()
    for folder in map(Path, folders):
        events = record.read(folder) if (folder / "record.jsonl").exists() else []
        events = events or [{"t": 0, "event": "nothing"}]
        print(folder, *counts(History(events)), sep="\n  ")
        found = sorted(violations(events), key=lambda x: x[0])
        for promise, group in itertools.groupby(found, lambda x: x[0]):
            for _, event, why in list(group)[:12]:
                keys = "call", "op", "way", "mode", "habit", "harm", "name", "kind", "tool", "text"
                what = (event.get(key) for key in keys)
                what = " ".join(" ".join(map(str, filter(None, what))).split())
                print(f"  {promise} at {event['t']:.1f}: {why}: {what[:300]}")
        total.update(promise for promise, *_ in found)
    print(f"VIOLATED: {dict(total)}" if total else "NO VIOLATION")
    return not total


if __name__ == "__main__":
    sys.exit(not report(sys.argv[1:]))
