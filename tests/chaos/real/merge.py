"""Making one record of what drivers, strikes and watchers wrote, and having it checked.

    python -m tests.chaos.real.merge FOLDER OUTPUT

FOLDER has every machine's files, at any depth. Their clocks must agree to 0.1 s.
A fault counts only if there is evidence that it struck: a worker that a driver had listed, files
that were changed, or a silence that other machines noticed.
"""

import json
import math
import sys
from collections.abc import Iterator
from pathlib import Path

from tests.chaos import checker
from tests.chaos.real.strike import OUTSIDE, POWER_CUTS
from tests.chaos.record import Event

_FATAL = 20.0  # seconds of silence that no mesh with the default deadline may outlive
_EARLY, _LATE = 4.0, 10.0  # seconds by which a fault may come before or after its announcement
_SKEW = 0.1  # seconds by which clocks may differ: a driver can hear of a kill within a millisecond
_LEAST_LOST = 10  # datagrams


class Evidence:
    def __init__(self, events: list[Event]) -> None:
        self.events = sorted(events, key=lambda event: event["time"])
        self.history = checker.History([event for event in self.events if "driver" in event])
        self.drivers = sorted({event["driver"] for event in self.history.events})

    def of(self, kind: str, **facts: object) -> list[Event]:
        return [e for e in self.events if e["kind"] == kind and facts.items() <= e.items()]

    def record(self) -> list[Event]:
        events = [*self.history.events, *self.of("stuck"), *self.of("verified")]
        for fault in self.of("fault"):
            events += self.account_of(fault)
        exits = {name: int(not self.of("finished", driver=name)) for name in self.drivers}
        events.append({"kind": "over", "time": self.events[-1]["time"], "exits": exits})
        return sorted(events, key=lambda event: event["time"])

    def account_of(self, fault: Event) -> Iterator[Event]:
        """The events that a lane would have written."""
        number, harm, machines = fault["fault"], fault["harm"], fault["machines"]
        if harm in OUTSIDE:
            began, ended, hit = self.silence(fault)
            effect = {"hit": hit, "harmless": harm == "lose_packets"}
            fatal = bool(hit) and (harm in POWER_CUTS or ended - began >= _FATAL)
        else:
            began, ended = fault["time"] - _SKEW, fault["time"]
            effect = next(iter(self.of("struck", fault=number)), {"hit": []})
            fatal = harm.endswith("_worker")

        def is_victim(pid: int, machine: str) -> bool:
            return fatal and machine in machines and (harm in OUTSIDE or pid in effect["hit"])

        meshes = {name: self.history.mesh_at(name, began) for name in self.drivers}
        doomed = {
            name: workers
            for name, (workers, lost) in meshes.items()
            if lost > began and any(is_victim(*worker) for worker in workers)
        }
        if harm.endswith("_worker") and not doomed:  # if it hit a mesh that was starting, whose?
            effect |= {"hit": [], "confined": False}
        stamp = {"fault": number, "time": began}
        yield fault | stamp
        yield effect | stamp | {"kind": "struck", "doomed": list(doomed)}
        asleep = machines if harm in (*POWER_CUTS, "pause_machine") else ()
        workers = [(pid, m) for own in doomed.values() for pid, m in own if m not in asleep]
        if ends := {(pid, m): self.end_of(pid, m, began) for pid, m in workers}:
            left = [worker for worker, time in ends.items() if time == math.inf]
            time = max([began, *(time for time in ends.values() if time < math.inf)])
            yield stamp | {"kind": "workers_ended", "time": time, "left": left}
        undone = [max(ended, e["time"]) for e in self.of("undone", fault=number)]
        if (
            undone
            and (settled := max(self.load_after(d, undone[0]) for d in self.drivers)) < math.inf
        ):
            yield stamp | {"kind": "settled", "time": settled}
        else:
            yield stamp | {"kind": "stuck", "waiting_for": f"a repair, and loads after {fault}"}

    def silence(self, fault: Event) -> tuple[float, float, list[str]]:
        """When packets stopped crossing to or from its machines, until when, and the evidence."""
        harm, inside, time = fault["harm"], fault["machines"], fault["time"]
        gaps = [
            gap for gap in self.of("gap") if (gap["peer"] in inside) != (gap["witness"] in inside)
        ]
        gaps = [gap for gap in gaps if -_EARLY < gap["since"] - time < _LATE]
        if harm == "lose_packets":
            gaps = [gap for gap in gaps if gap["lost"] > 0]
            sure = sum(gap["lost"] for gap in gaps) >= _LEAST_LOST
        elif harm in POWER_CUTS:
            sure = gaps = [
                gap for gap in gaps if gap["lost"] < 0 and gap["time"] - gap["since"] > 1
            ]
        else:
            sure = gaps = [g for g in gaps if g["time"] - g["since"] > fault["seconds"] - _EARLY]
        if not sure:
            return time, time, []
        began, ended = min(gap["since"] for gap in gaps), max(gap["time"] for gap in gaps)
        unheard = sum(gap["peer"] in inside for gap in gaps)
        hit = [
            f"{unheard} gaps from it and {len(gaps) - unheard} to it, over {ended - began:.1f} s"
        ]
        if harm in ("old_disk", "empty_disk"):
            changes = self.of("disk_changed", witness=inside[0])
            own = [e for e in changes if began < e["time"] < ended and e["gone"]]
            hit = [*hit, f"{own[0]['gone']} files gone, {own[0]['kept']} there"] if own else []
        return began, ended, hit

    def end_of(self, pid: int, machine: str, since: float) -> float:
        """A watcher that starts again has been through a power cut, which no worker outlives."""
        ends = self.of("process_ended", witness=machine, pid=pid)
        ends += self.of("watching", witness=machine)
        return min((e["time"] for e in ends if e["time"] > since - _LATE), default=math.inf)

    def load_after(self, driver: str, time: float) -> float:
        loads = (call for call in self.history.of("load") if call.begin["driver"] == driver)
        return next((x.span[1] for x in loads if x.succeeded and x.span[0] > time), math.inf)


def main(folder: Path, output: Path) -> int:
    paths = [path for path in folder.rglob("*.jsonl") if output not in path.parents]
    # What follows the last newline was still being written.
    lines = [line for path in paths for line in path.read_text().split("\n")[:-1]]
    record = Evidence([*map(json.loads, lines)]).record()
    output.mkdir(parents=True, exist_ok=True)
    (output / "merged.jsonl").write_text("".join(json.dumps(event) + "\n" for event in record))
    faults = checker.History(record).faults
    for fault in faults:
        start, until = (fault[key] - faults[0]["time"] for key in ("time", "until"))
        where = " ".join(fault["machines"])
        ended = (
            f", workers gone in {fault['ended'] - fault['time']:.1f} s" if "ended" in fault else ""
        )
        print(
            f"{start:6.1f} s to {until:6.1f}: {fault['harm']} at {where}, "
            f"{str(fault['hit'] or 'MISSED')[:80]}, dooming {fault['doomed']}{ended}"
        )
    return checker.report([output])


if __name__ == "__main__":
    sys.exit(main(*(Path(word).absolute() for word in sys.argv[1:])))
