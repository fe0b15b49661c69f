"""Many random programs on several mesh shapes: `python -m tests.programs.campaign --count N`.

Each is checked against NumPy, and then run again for the same bits: compiled and not, on one thread
and on several, with a tenth of the memory, and with a worker killed. Those over files are also set
beside dry runs under a sweep of memory limits. The seed decides the kind, unless an option does.

A failure is printed as a short program. Save that in a file to run it again with `--replay`.
"""

import argparse
import collections
import gc
import json
import logging
import multiprocessing
import os
import random
import re
import resource
import signal
import sys
import time
import traceback
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import asdict, dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

import skerry as sk
from skerry.cluster.local import machine_memory, usable_cores
from skerry.driver import hooks
from skerry.driver.passes import schedule
from skerry.plan.operation import RULES
from skerry.units import GiB
from tests.support import verifier
from tests.support.programs import Program, forked_agents, shrink
from tests.support.programs.checks import KINDS, SWEEPS, Check, twins

SHAPES = [(2, 3), (3,), (2, 2), (1, 4), (2, 2, 2), (5,), (1,)]
_MIX = ["archived", "general", "staged", "archived", "general"]
_CHUNK = 25  # programs that share a pair of meshes
_ACROSS = ", fused across machines"
_HUNG = 600  # seconds for one check of one program

if verifier.verify not in schedule.observers:
    schedule.observers.append(verifier.verify)


@dataclass
class Report:
    """Reports add up, whether they come from processes or from machines."""

    programs: dict[str, int] = field(default_factory=dict)  # by kind
    rules: dict[str, int] = field(default_factory=dict)  # how many programs reached each
    failed: dict[str, int] = field(default_factory=dict)  # by kind, check and type of error
    failures: list[str] = field(default_factory=list)
    checks: dict[str, int] = field(default_factory=dict)  # how many programs had each

    def add(self, other: "Report") -> None:
        self.failures += other.failures
        for name in ("programs", "rules", "failed", "checks"):
            counts = collections.Counter(getattr(self, name))
            setattr(self, name, dict(counts + collections.Counter(getattr(other, name))))

    def __str__(self) -> str:
        def listed(counts: dict[str, int]) -> str:
            return ", ".join(f"{name} {n}" for name, n in sorted(counts.items())) or "none"

        missed = sorted(RULES.keys() - self.rules.keys())
        return (
            f"{sum(self.programs.values())} programs: {listed(self.programs)}\n"
            f"Checks: {listed(self.checks)}\n"
            f"They reached {len(RULES) - len(missed)} of {len(RULES)} rules: {listed(self.rules)}\n"
            f"Not reached: {', '.join(missed) or 'none'}\n"
            f"{len(self.failures)} failed checks: {listed(self.failed)}"
        )


def run_chunk(kind: str | None, seeds: range, shrinks: bool, ends: float, sweep: int) -> Report:
    kind = kind or _MIX[seeds.start // _CHUNK % len(_MIX)]
    shape = SHAPES[seeds.start // (_CHUNK * len(_MIX)) % len(SHAPES)]
    programs = (KINDS[kind].generate(seed) for seed in seeds if time.time() < ends)
    # Each machine is started again after a kill, so two cost more.
    across = seeds.start // _CHUNK % 3 == 0
    if time.time() >= ends:
        return Report()
    return examine(kind, shape, programs, shrinks, across, sweep)


def examine(
    kind: str,
    shape: tuple[int, ...],
    programs: Iterable[Program],
    shrinks: bool,
    across: bool,
    sweep: int = 1,
) -> Report:
    logging.getLogger("skerry").setLevel(logging.ERROR)
    report, rules = Report(), set[str]()
    head = f"# {kind} on {shape}{_ACROSS * across}"

    def note_rules(plan: Any, _: Any) -> None:
        rules.update(decision.rule for decision in plan.decisions)

    with twins(shape, across) as meshes, hooks.setting(hooks.on_plan, note_rules):
        for program in programs:
            rules.clear()
            for name, check in KINDS[kind].checks.items():
                if name in SWEEPS and random.Random(f"sweep {program.seed}").randrange(sweep):
                    continue
                report.add(Report(checks={f"{kind}/{name}": 1}))
                test = partial(_attempt, check, meshes)
                if failure := _failure(test, program):
                    (error, story), short = failure, program
                    sort = f"{kind}/{name}/{error}"
                    if shrinks and sort not in report.failed:  # the rest are most likely the same
                        short = _shrunk(test, program, error)
                        story = (_failure(test, short) or failure)[1]
                    text = f"{head}\n{short}\n\nIt fails {sort}:\n{story}\n"
                    print(text, flush=True)
                    report.add(Report(failed={sort: 1}, failures=[text]))
            report.add(Report({kind: 1}, dict.fromkeys(rules, 1)))
    return report


def _attempt(check: Check, meshes: tuple[sk.Mesh, sk.Mesh], program: Program) -> None:
    def give_up(*_: object) -> None:
        raise TimeoutError(f"this has taken {_HUNG} s")

    signal.signal(signal.SIGALRM, give_up)
    signal.alarm(_HUNG)
    try:
        for mesh in meshes:
            mesh.recover()
        check(*meshes, program)
    finally:
        signal.alarm(0)


def _failure(test: Callable[[Program], None], program: Program) -> tuple[str, str] | None:
    """The type of the error, and its story."""
    try:
        test(program)
    except Exception as error:
        error.__notes__ = [note.partition("\n")[0] for note in getattr(error, "__notes__", [])]
        story = "".join(traceback.format_exception(error, limit=-2, chain=False))
        story = story if len(story) < 1600 else f"{story[:1100]}\n...\n{story[-400:]}"
        return getattr(error, "sort", type(error).__name__), story
    return None


def _shrunk(test: Callable[[Program], None], program: Program, error: str) -> Program:
    def fails_otherwise(shorter: Program) -> None:
        assert (_failure(test, shorter) or [None])[0] != error

    return program if error == "TimeoutError" else shrink(program, fails_otherwise)


def parse(path: Path) -> tuple[str, tuple[int, ...], Program, bool]:
    """The kind, the mesh's shape, the program, and whether it was fused across machines."""
    head, text = path.read_text().partition("\n\n")[0].split("\n", 1)
    shape = tuple(map(int, re.findall(r"\d+", head)))
    return head.split()[1], shape, Program.parse(text), _ACROSS in head


def replay(path: Path, shrinks: bool) -> Report:
    kind, shape, program, across = parse(path)
    return examine(kind, shape, [program], shrinks, across)


def _options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    room = max(1, machine_memory() // (4 * GiB))
    parser.add_argument("--count", type=int, default=100_000)
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    for kind in KINDS:
        parser.add_argument(f"--{kind}", action="store_const", const=kind, dest="kind")
    parser.add_argument("--jobs", type=int, default=min(usable_cores(), room))
    # The sweeps of dry runs take over half the time, and check no value. Fewer of them check less
    # of the planner, so raise this only if time is short. See journal/random-programs.md.
    parser.add_argument("--sweep", type=int, default=1, help="sweep limits for one program in N")
    parser.add_argument("--part", default="0/1", help="K/N takes every Nth chunk, from the Kth")
    parser.add_argument("--minutes", type=float, default=1e9, help="start no program after that")
    parser.add_argument("--no-shrink", action="store_false", dest="shrinks")
    parser.add_argument("--report", type=Path, help="a JSON file to keep up to date")
    parser.add_argument("--merge", type=Path, nargs="+", default=[], help="only add up reports")
    parser.add_argument("--replay", type=Path, nargs="+", default=[], help="only run failures")
    return parser.parse_args()


def main() -> None:
    options, total, start = _options(), Report(), time.time()
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    os.environ.pop("PYTHONDONTWRITEBYTECODE", None)  # or each new worker compiles the library again
    # A line with an absurd result must raise, and not take the whole machine's memory.
    resource.setrlimit(resource.RLIMIT_DATA, (2 * GiB, 2 * GiB))
    for path in options.merge:
        total.add(report := Report(**json.loads(path.read_text())))
        print(*report.failures, sep="\n", end="")
    seeds = range(options.first, options.first + options.count)
    chunks = [seeds[k : k + _CHUNK] for k in range(0, len(seeds), _CHUNK)]
    part, parts = map(int, options.part.split("/"))
    chunks = [] if options.merge or options.replay else chunks[part::parts]
    ends = start + 60 * options.minutes
    with ProcessPoolExecutor(options.jobs, multiprocessing.get_context("spawn"), _begin) as pool:
        tasks = [pool.submit(replay, path, options.shrinks) for path in options.replay]
        rest = options.shrinks, ends, options.sweep
        tasks += [pool.submit(run_chunk, options.kind, x, *rest) for x in chunks]
        for done, task in enumerate(as_completed(tasks), 1):
            total.add(_outcome(task))
            if options.report:
                options.report.write_text(json.dumps(asdict(total)))
            if not done % 40 and time.time() < ends:
                print(
                    f"{sum(total.programs.values())} done, {len(total.failures)} failed", flush=True
                )
    print(f"{total}\nThat took {time.time() - start:.0f} s")
    sys.exit(bool(total.failures))


def _begin() -> None:
    """In each of the pool's processes."""
    forked_agents.enable()
    gc.freeze()  # The checks collect garbage often, and need not walk the imports each time.
    gc.set_threshold(20_000)


def _outcome(task: Any) -> Report:
    """A generator or a mesh that fails to start costs its chunk, and not the campaign."""
    if (error := task.exception()) is None:
        return task.result()
    print(text := "".join(traceback.format_exception(error)), flush=True)
    return Report(failed={f"campaign/{type(error).__name__}": 1}, failures=[text])


if __name__ == "__main__":
    main()
