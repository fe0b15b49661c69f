"""What a dry run says of a program over files, against what the workers count."""

import contextlib
import gc
import math
import operator
import random
import re
import warnings
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple
from unittest import mock

import skerry as sk
from skerry.driver.passes.spilling import SLACK
from skerry.driver.program.program import Program as MeshProgram
from skerry.errors import UpperBoundWarning
from skerry.plan.stages import Stage
from skerry.plan.steps import Task
from skerry.units import MiB
from skerry.worker import memory
from skerry.worker.stages.running import _Run
from tests.support.programs.accidents import ACCIDENTS
from tests.support.programs.archives import Trial
from tests.support.programs.conditions import limited, unless_indivisible
from tests.support.programs.writing import Line, Program

LIMITS = (0.1, 0.6, 1.2, 1.7, 2.2, 2.7, 3.3, 4.5, 6, 9, 14)  # in shards of the first array
# A dry run has no values, so it only bounds these lines' shapes, or cannot run them at all.
_BOUNDED = re.compile(r"> \d\](?! = )|unique|nonzero")
_ACCIDENT = re.compile("|".join(ACCIDENTS))
_MARGIN = 64 * MiB  # by which a worker's real memory may pass its limit
_start_run, _run_tiles = _Run.__init__, _Run.run


class Counts(NamedTuple):
    moved: int
    read: int
    spilled: int
    computed: float  # bytes: each stage counts as its largest member, once for each pass over it
    peak: int
    is_bound: bool = False
    resident: int = 0  # how far the real memory of a worker rose, by the kernel's count


class Mispredicted(AssertionError):
    def __init__(self, sort: str, story: str) -> None:
        super().__init__(f"{sort}, {story}")
        self.sort = sort  # which a campaign counts failures by


def foreseeable(program: Program, exactly: bool) -> Program:
    """A line whose shape is only bounded is planned too, unless counts must agree `exactly`. But
    its name is deleted, as later lines would not fit it, or would take an older array for it."""
    lines = []
    for line in (x for x in program.lines if not _ACCIDENT.search(x.text)):
        is_bounded = bool(_BOUNDED.search(line.text))
        lines += [line] * (not (is_bounded and exactly))
        if is_bounded and (made := re.match(r"(v\d+) = ", line.text)):
            lines += [Line("wait()")] * (not exactly)
            lines.append(Line(f"del {made[1]}"))
    return program._replace(lines=tuple(lines))


def limits_for(trial: Trial, mesh: sk.Mesh) -> list[int]:
    return [int(shards * (trial.field_bytes // mesh.size)) + 1 for shards in LIMITS]


def assert_room_helps(trial: Trial, mesh: sk.Mesh) -> None:
    """Without spill, what is accepted under one limit is accepted under every larger one."""
    accepted = None
    for limit in limits_for(trial, mesh):
        try:
            predict(trial, mesh, limit, spill=False)
        except sk.PlanError as error:
            assert not accepted, (
                f"accepted under {accepted} bytes, and refused under {limit}: {error}"
            )
        else:
            accepted = accepted or limit


def assert_never_refused(trial: Trial, mesh: sk.Mesh) -> None:
    """With spill, memory limits how fast a program runs."""
    for limit in limits_for(trial, mesh):
        with unless_indivisible():
            predict(trial, mesh, limit, spill=True)


def assert_as_predicted(trial: Trial, mesh: sk.Mesh) -> None:
    """Under one limit, the workers refuse what a dry run does, and do no more than it says."""
    rng = random.Random(trial.program.seed)
    limit, spill = rng.choice([*limits_for(trial, mesh), 2**31]), rng.random() < 0.7
    outcomes: list[Any] = []
    for way in (predict, measure):
        try:
            outcomes.append(way(trial, mesh, limit, spill))
        except sk.PlanError:
            outcomes.append(None)
        if not outcomes[-1]:
            gc.collect()  # the error's frames hold the program's arrays
    dry, real = outcomes
    story = f"with {limit=} and {spill=}:\n dry {dry}\nreal {real}"
    if dry is None or real is None:
        holds = {"refused": dry is real}
    else:
        agree = operator.le if dry.is_bound else operator.eq
        holds = {
            "limit": real.peak <= limit + spill * SLACK + 4 * memory.PAGE,
            "resident": real.resident <= limit + _MARGIN,
            "computed": real.computed <= 2 * dry.computed + MiB,
            "peak": real.peak <= dry.peak + 4 * memory.PAGE,
            "moved": agree(real.moved, dry.moved),
            "spilled": agree(real.spilled, dry.spilled),
            "read": real.read <= 1.25 * dry.read,
        }
    for sort in (sort for sort in holds if not holds[sort]):
        raise Mispredicted(sort, story)


def predict(trial: Trial, like: sk.Mesh, limit: int, spill: bool) -> Counts:
    stages: list[Stage] = []

    def counted(_: Any, __: Any, planned: Any) -> None:
        stages.extend(x.step for x in planned.instructions if type(x.step) is Stage)

    with (
        sk.Mesh(
            like.shape,
            dry_run=True,
            sandbox=False,
            past_writes=True,
            memory_limit=limit,
            spill=spill,
        ) as mesh,
        mock.patch.object(MeshProgram, "counted", counted),
        warnings.catch_warnings(action="ignore", category=UpperBoundWarning),
    ):
        trial.run(mesh, sink="to_zarr")
        stats = mesh.stats()
    computed = sum(map(_weight, stages)) * like.size
    return _counts(stats, computed, stats.peak_bytes)._replace(is_bound=stats.upper_bound)


def measure(trial: Trial, mesh: sk.Mesh, limit: int, spill: bool) -> Counts:
    # The lock keeps the idle thread's batches out, so that batches end where a dry run's do.
    # A dry run takes no checkpoints, which come by the clock too. Once a small array from a file
    # has had one, it is spilled where it would have been read again.
    unsecured = mock.patch.object(mesh._program.checkpoints, "_checkpoint", lambda *_, **__: {})
    with mesh._program.lock, unsecured, _counting(mesh) as ranks, limited(mesh, limit, spill):
        before = _counts(mesh.stats(), 0, 0)
        trial.assert_like_numpy(trial.run(mesh, sink="to_zarr"))
        after = mesh.stats()
    computed, peaks, resident = zip(*ranks, strict=True)
    counts = _counts(after, sum(computed), max(peaks))._replace(resident=max(resident))
    return Counts(*(b - a for a, b in zip(before, counts)))


def _counts(stats: Any, computed: float, peak: int) -> Counts:
    return Counts(stats.bytes_moved, stats.bytes_read, stats.bytes_spilled, computed, peak)


def _weight(stage: Stage) -> int:
    return max(x.shard_bytes for x in stage.specs)


@contextlib.contextmanager
def _counting(mesh: sk.Mesh) -> Iterator[list[tuple[float, int, int]]]:
    """Gives a list, which ends up with what each worker computed, the most that it held, and how
    far its real memory rose above what it has kept, such as the libraries that read files."""
    ranks: list[tuple[float, int, int]] = []
    mesh.wait()
    mesh._program.ask(_COUNT, (), (True,))
    try:
        yield ranks
    finally:
        with contextlib.suppress(sk.MeshError):
            ranks += mesh._program.ask(_COUNT, (), (False,)).values()


def _count(worker: Any, _: object, is_on: bool) -> None:
    def start(self: _Run, runner: Any, form: Any, *more: Any) -> None:
        self.tile_weight = _weight(runner.stage) / max(1, form.count)
        _start_run(self, runner, form, *more)

    def run(self: _Run, frames: Any) -> None:
        run.computed += self.tile_weight * len(frames)
        _run_tiles(self, frames)

    status = Path("/proc/self/status").read_text().split()
    most, now = (1024 * int(status[status.index(key) + 1]) for key in ("VmHWM:", "VmRSS:"))
    Path("/proc/self/clear_refs").write_text("5")
    worker.reply = math.ceil(getattr(_Run.run, "computed", 0)), memory.usage.peak, most - now
    run.computed, memory.usage.peak = 0.0, memory.usage.held
    _Run.__init__, _Run.run = (start, run) if is_on else (_start_run, _run_tiles)


_COUNT = Task(_count, replies=True)
