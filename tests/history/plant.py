"""Shows that the checker can fail: plants one violation at a time in a copy of a real record.

    python -m tests.history.plant DIR/WORLD

Each must be reported under its promise, beyond whatever the record had already. The status is 1
if one is missed, or if the record is too short to have a place for it.
"""

import sys
from collections import Counter

from tests.history import check, record

PLANTS = []


def plants(promise):
    return lambda function: PLANTS.append((promise, function))


class Forger:
    def __init__(self, events):
        self.events = [dict(event) for event in events]
        self.history = check.History(self.events)
        self.now = self.history.last + 1000  # when no fault can explain anything

    def change(self, op, where=lambda call: True, **fields):
        """Of the last such call that returned."""
        call = [x for x in self.history.where(op, "ok") if where(x)][-1]
        next(x for x in self.history.of["ok"] if x["call"] == call["call"]).update(fields)

    def add(self, event, after=1, **fields):
        self.now += after
        self.events.append({"t": self.now, "event": event, "who": "forged", **fields})

    def call(self, op, outcome="ok", seconds=1, recovers=False, **fields):
        self.add("client", recovers=recovers)
        self.add("invoke", call=(name := f"forged/{self.now}"), op=op, **fields)
        self.add(outcome, seconds, call=name, **{"text": "", **fields})

    def fault(self, kind, **fields):
        self.add("fault", kind=kind, number=-1, **fields)
        self.add("healed", number=-1)

    def first_of_hot(self):
        save = next(x for x in self.history.where("save", "ok") if x["name"] == "hot")
        return {"number": save["number"], "got": save["digest"]}


def is_cold(call):
    return call["name"].startswith("cold") and call["number"] and "got" in call


@plants("P1")
def a_wrong_stencil(f):
    f.change("stencil", got="0")


@plants("P1")
def beyond_the_tolerance(f):
    f.change("rounding", off=1e-9)


@plants("P2")
def other_bits_on_a_rerun(f):
    call = f.history.where("rounding", "ok")[0]
    f.call("rounding", seed=call["seed"], shape=call["shape"], off=0, bits="0")


@plants("P3")
def a_partial_counted_twice(f):
    f.change("partials", got="0")


@plants("P4")
def a_stale_load(f):
    f.change("load", lambda x: x["name"] == "hot" and "without" not in x, **f.first_of_hot())


@plants("P4")
def a_save_that_vanished(f):
    f.change("load", lambda x: is_cold(x) and "without" not in x, number=None)


@plants("P4")
def a_failed_save_that_is_seen_and_then_not(f):
    f.call("save", name="n", number=1, digest="1")
    f.call("save", "error", name="n", number=2, digest="2", kinds=["StoreError"])
    f.call("load", name="n", number=2)
    f.call("load", name="n", number=1)


@plants("P4")
def a_removed_name_that_comes_back(f):
    f.call("save", name="n", number=1, digest="1")
    f.call("remove", name="n", status=0)
    f.call("load", name="n", number=1)


@plants("P5")
def a_name_lost_with_a_machine(f):
    f.change("load", lambda x: is_cold(x) and "without" in x, number=None)


@plants("P5")
def a_lasting_refusal(f):
    f.call("load", "error", name="hot", kinds=["StoreError"])


@plants("P6")
def an_error_after_31_seconds(f):
    f.fault("kill", dooms=["forged"])
    f.call("chain", "error", seconds=28, kinds=["MeshError"])


@plants("P6")
def a_worker_that_outlives_its_mesh(f):
    f.add("seen", workers=[["n0", 1]])
    f.fault("kill", dooms=["forged"])
    f.add("gone", 31, worker=["n0", 1])


@plants("P7")
def a_second_close_that_hangs(f):
    f.add("invoke", call="forged/1", op="close")
    f.add("exit", 300, status=-9)


@plants("P8")
def a_mixture_of_two_versions(f):
    f.change("load", is_cold, got="0")


@plants("P8")
def a_partly_updated_array(f):
    f.change("read", got="0")


@plants("P14")
def a_job_that_does_not_carry_on(f):
    f.fault("kill", dooms=["forged"])
    f.call("chain", "error", recovers=True, kinds=["MeshError"])


@plants("P20")
def a_driver_killed_by_nobody(f):
    f.add("exit", status=-9)


@plants("P20")
def a_foreign_error(f):
    f.call("save", "error", name="n", number=1, kinds=["KeyError"])


@plants("P21")
def a_false_alarm(f):
    f.fault("pause", seconds=3)
    f.call("stencil", "error", kinds=["MeshError"])


@plants("P46")
def a_held_load_that_changes(f):
    f.change("read_held", got="0")


@plants("P50")
def a_store_that_is_not_whole(f):
    next(x for x in f.history.of["tool"] if x.get("is_final")).update(status=1)


@plants("P54")
def a_half_written_file(f):
    f.history.of["file"][-1]["got"] = "0"


def main():
    events, missed = record.read(sys.argv[1]), 0
    before = Counter(promise for promise, *_ in check.violations(events))
    for promise, plant in PLANTS:
        try:
            plant(forger := Forger(events))
        except (IndexError, StopIteration):
            outcome = "NO PLACE"
        else:
            after = Counter(promise for promise, *_ in check.violations(forger.events))
            outcome = "caught" if after[promise] > before[promise] else "MISSED"
        missed += outcome != "caught"
        print(f"{outcome:9}{promise:4} {plant.__name__}")
    print(f"{len(PLANTS) - missed} of {len(PLANTS)} caught")
    sys.exit(1 if missed else 0)


if __name__ == "__main__":
    main()
