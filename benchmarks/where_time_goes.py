"""Tables of where a run's time went, from a file that `full_size.py --timeline` wrote.

    python benchmarks/where_time_goes.py timeline-1799555512.npz

A *round* is a stretch that no machine can leave until all have finished it. The load is one, and so
is the save. In `run`, each all-reduce ends one. Times are added up over the rounds of a kind.
"""

import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any, NamedTuple

import machine_log
import numpy as np
from reanalysis import CYCLES

RANK, NAME, START, END, WAITED, RECEIVED = range(6)
_COLLECTIVES = "all-reduce", "reduce-scatter", "all-to-all", "all-gather", "halo"
_USES = {
    "programs": ("user", "nice"),
    "kernel": ("system", "irq", "softirq"),
    "taken by the host": ("steal",),
    "idle for a disk": ("iowait",),
    "idle": ("idle",),
}
_FLOWS = "sent", "received", "read", "written"


class Round(NamedTuple):
    kind: str
    began: float
    finished: np.ndarray  # when each rank had done its part


class Run:
    def __init__(self, recorded: Any) -> None:
        self.names, self.processors = recorded["names"], recorded["processors"]
        self.phases = dict(zip(recorded["phases"], recorded["bounds"], strict=True))
        spans, clocks = recorded["spans"].astype(float), recorded["clocks"]
        errors = np.median(clocks - np.median(clocks, axis=0), axis=1)
        self.clock_error = float(np.abs(errors).max())
        # A rank that was moved has the record of its replay, which kept other time.
        ranks = spans[:, RANK].astype(int)
        order, loaded = np.argsort(ranks, kind="stable"), self.phases["load"][1]
        by_rank = np.split(spans[order], np.cumsum(np.bincount(ranks))[:-1])
        loads = (x[self.named(x, "load")] for x in by_rank)
        stayed = [k for k, x in enumerate(loads) if len(x) and x[0, END] < loaded]
        self.spans, self.ranks = [by_rank[k] for k in stayed], stayed
        self.samples, self.processors = recorded["samples"][stayed], self.processors[stayed]

    def named(self, spans: np.ndarray, *endings: str) -> np.ndarray:
        codes = [k for k, name in enumerate(self.names) if name.endswith(endings)]
        return np.isin(spans[:, NAME], codes)

    def steps(self, phase: str, ending: str) -> list[np.ndarray]:
        began, ended = self.phases[phase]
        within = (x[(x[:, END] > began) & (x[:, START] < ended)] for x in self.spans)
        return [x[self.named(x, ending)] for x in within]

    def rounds(self) -> Iterator[Round]:
        yield self._filing("load")
        began = self.phases["run"][0]
        stages = self.steps("run", "stage")
        lengths = Counter[int]()
        for code, start, end in np.concatenate(stages)[:, [NAME, START, END]].tolist():
            lengths[int(code)] += end - start
        large = [self._turns(stages, code) for code, _ in lengths.most_common(2)]
        turns = sorted((x for own in large for x in own), key=lambda x: np.median(x[:, START]))
        for each in turns:
            start, finished = np.median(each[:, START]), each[:, END] - each[:, WAITED]
            yield Round("run, between the stages", began, np.maximum(began, each[:, START]))
            yield Round(f"run, {self.names[int(each[0, NAME])]}", max(began, start), finished)
            began = each[:, END].max()
        yield Round("run, the end", began, np.array([x[-1, END] for x in stages]))
        yield self._filing("save")

    def _turns(self, stages: list[np.ndarray], code: int) -> np.ndarray:
        """Return each rank's span in each turn of a stage that runs once a cycle."""
        own = [x[x[:, NAME] == code] for x in stages]
        longest = (np.sort(np.argsort(x[:, START] - x[:, END])[:CYCLES]) for x in own)
        return np.stack([x[k] for x, k in zip(own, longest, strict=True)], axis=1)

    def _filing(self, phase: str) -> Round:
        """A rank has finished when its longest step has, but for the wait at the end of that."""
        longest = [x[np.argmax(x[:, END] - x[:, START])] for x in self.steps(phase, phase)]
        return Round(phase, self.phases[phase][0], np.array([x[END] - x[WAITED] for x in longest]))

    def activities(self, rank: int, began: float, ended: float) -> Counter[str]:
        """Return a worker's seconds in each activity. A step's waits are spread evenly over it."""
        spans = self.spans[rank]
        inside = np.clip(spans[:, END], began, ended) - np.clip(spans[:, START], began, ended)
        waits = inside * spans[:, WAITED] / np.maximum(spans[:, END] - spans[:, START], 1e-9)
        is_collective, is_stage = self.named(spans, *_COLLECTIVES), self.named(spans, "stage")
        return Counter(
            {
                "working": (inside - waits)[~is_collective].sum(),
                "waiting for a halo": waits[is_stage].sum(),
                "in a collective": inside[is_collective].sum()
                + waits[~is_collective & ~is_stage].sum(),
                "waiting for the driver": ended - began - inside.sum(),
            }
        )

    def used(self, rank: int, began: float, ended: float) -> Counter[str]:
        """Return a machine's processor seconds in each use, and its bytes in each flow."""
        log = self.samples[rank][np.isfinite(self.samples[rank][:, 0])]
        if not len(log):
            return Counter()
        totals = {
            name: float(np.diff(np.interp([began, ended], log[:, 0], column))[0])
            for name, column in zip(machine_log.COLUMNS, log.T, strict=True)
        }
        uses = {use: sum(totals[x] for x in columns) for use, columns in _USES.items()}
        return Counter(uses | {flow: totals[flow] for flow in _FLOWS})


def table(title: str, head: Any, rows: dict[str, Any]) -> None:
    print(f"\n| {title} | {' | '.join(head)} |\n{'|---' * (len(head) + 1)}|")
    for name, cells in rows.items():
        print(f"| {name} | {' | '.join(x if isinstance(x, str) else f'{x:.2f}' for x in cells)} |")


def shares(seconds: Counter[str], keys: Any) -> list[str]:
    return [f"{seconds[key] / max(sum(seconds[x] for x in keys), 1e-9):.0%}" for key in keys]


def report(run: Run) -> None:
    kinds, ranks = defaultdict[str, list[Round]](list), range(len(run.spans))
    for each in run.rounds():
        kinds[each.kind].append(each)
    ends, workers, machines, last = {}, {}, {}, {}
    for kind, rounds in kinds.items():
        marks = np.array([np.percentile(x.finished, [50, 90, 100]) - x.began for x in rounds])
        half, most, whole = marks.sum(axis=0)
        ends[kind] = str(len(rounds)), half, most, whole, whole - most
        doing, using, late, late_using = (Counter[str]() for _ in range(4))
        for each, mark in zip(rounds, marks[:, 1], strict=True):
            for rank in ranks:
                doing.update(run.activities(rank, each.began, each.began + mark))
                using.update(run.used(rank, each.began, each.began + mark))
            slowest = int(each.finished.argmax())
            late.update(run.activities(slowest, each.began, each.finished.max()))
            late_using.update(run.used(slowest, each.began, each.finished.max()))
        workers[kind] = shares(doing, list(doing))
        rates = (f"{using[flow] / len(ranks) / most / 1e6:.0f}" for flow in _FLOWS)
        machines[kind] = *shares(using, _USES), *rates
        who = Counter(int(x.finished.argmax()) for x in rounds)
        last[kind] = str(len(who)), *late.values(), *shares(late_using, _USES)
    print(", ".join(f"{phase} {b - a:.1f} s" for phase, (a, b) in run.phases.items()))
    print(f"{len(ranks)} ranks, whose clocks agree within {run.clock_error:.2f} s")
    table("Seconds until", ["rounds", "half had finished", "90%", "the last", "the tail"], ends)
    table("Workers, up to the 90%", list(doing), workers)
    table("Machines, up to the 90%", [*_USES, *(f"MB/s {x}" for x in _FLOWS)], machines)
    table("The last of each round", ["different ranks", *(f"s {x}" for x in late), *_USES], last)
    report_steps(run)
    report_processors(run)


def report_steps(run: Run) -> None:
    spans = np.concatenate(run.spans)
    seconds, rows = spans[:, END] - spans[:, START], {}
    totals = np.bincount(spans[:, NAME].astype(int), seconds)
    for code in np.argsort(-totals)[:10]:
        is_own = spans[:, NAME] == code
        own = seconds[is_own & (seconds > seconds[is_own].mean() / 10)]  # not its small namesakes
        waited = spans[is_own, WAITED].sum()
        means = (x / len(run.spans) for x in (totals[code], waited))
        rows[run.names[code]] = *means, *np.percentile(own, [50, 99, 100])
    table("Single steps", ["s on the mean rank", "of that, waiting", "median", "99%", "most"], rows)


def report_processors(run: Run) -> None:
    worked = np.array(
        [run.activities(k, *run.phases["run"])["working"] for k in range(len(run.spans))]
    )
    rows = {}
    for kind in sorted(set(run.processors)):
        own = worked[run.processors == kind]
        rows[kind] = str(own.size), *np.percentile(own, [0, 50, 90, 100])
    table("Seconds of work in run", ["machines", "least", "median", "90%", "most"], rows)


if __name__ == "__main__":
    report(Run(np.load(sys.argv[1])))
