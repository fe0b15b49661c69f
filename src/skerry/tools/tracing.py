"""A run's timeline in the Trace Event format, which Perfetto opens."""

import contextlib
import gzip
import itertools
import json
import logging
import os
import sys
import time
from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from typing import Any

from skerry.driver import hooks
from skerry.driver.mesh import Mesh, default_mesh
from skerry.driver.program import sites
from skerry.errors import MeshError
from skerry.plan.steps import Task
from skerry.worker import timeline
from skerry.worker.timeline import Span

_BEGIN, _END = Task(timeline.begin), Task(timeline.end, replies=True)
_MOST_RANKS = 64
_log = logging.getLogger("skerry")

Event = dict[str, Any]


@contextlib.contextmanager
def record_trace(
    path: str | os.PathLike[str], *, mesh: Mesh | None = None, ranks: Iterable[int] | None = None
) -> Iterator[None]:
    """Write a timeline of a block to `path`, to open at ui.perfetto.dev. The block ends by waiting.

    The driver and each worker get a track, of the user's lines with the steps of each below it.

    Parameters
    ----------
    path
        A JSON file, which is compressed if its name ends in `.gz`.
    ranks
        The workers to follow. By default, up to 64 from all over the mesh.

    Notes
    -----
    It changes no plan and no placement. The workers send their records when the block ends.

    Examples
    --------
    >>> import tempfile
    >>> import skerry as sk
    >>> with sk.Mesh(2), sk.record_trace(tempfile.mkdtemp() + "/run.json"):
    ...     total = sk.ones(4).sum()
    """
    mesh = mesh or default_mesh()
    program, count = mesh._program, min(mesh.size, _MOST_RANKS)
    chosen = [k * mesh.size // count for k in range(count)] if ranks is None else ranks
    calls: list[Span] = []

    def note(call: hooks.Call, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
        site, start = sites.site_of(sys._getframe()), time.time_ns()
        try:
            return call(*args, **kwargs)
        finally:
            if len(calls) < timeline.MOST_SPANS:
                calls.append(Span(hooks.name_of(call, args), site, start, time.time_ns(), 0, 0, 0))

    if mesh.dry_run:  # so that a script which takes a trace can still be explained
        yield
        return
    # Opened first, so that a bad path is not found out after the run.
    with (gzip.open if os.fspath(path).endswith(".gz") else open)(path, "wt") as file:
        with program.interruptible(), program.lock:
            program.begin(0)
            program.tell(_BEGIN, (), (frozenset(chosen),))
        began, by_rank = time.time_ns(), {}
        try:
            with hooks.intercepting(note):
                yield
            mesh.wait()
        finally:
            try:
                with program.interruptible(), program.lock:
                    if sys.exc_info()[0] is KeyboardInterrupt or program.is_cancelling:
                        program.cancel()
                        stop = partial(program.tell, Task(timeline.begin), (), ((),))
                        program.before_next.append(stop)  # once the workers are listening again
                    else:
                        by_rank = program.ask(_END)
            except MeshError:
                _log.warning("skerry: the workers are gone, so the trace has only the driver")
            events = (json.dumps(event) for event in _events(mesh, began, calls, by_rank))
            file.write('{"traceEvents": [\n' + next(events))
            file.writelines(",\n" + event for event in events)
            file.write("\n]}\n")


def _events(
    mesh: Mesh, began: int, calls: list[Span], by_rank: dict[int, list[Span]]
) -> Iterator[Event]:
    """A machine is a process, and a rank is a thread. Perfetto keeps number 0 for itself."""
    began = min([began, *(spans[0].start for spans in by_rank.values() if spans)])
    yield _name("process_name", 1, 1, "driver")
    yield _name("thread_name", 1, 1, "driver")
    yield from _track(1, 1, began, calls)
    processes: dict[int | str, int] = {}
    for rank, _, machine in mesh.workers:
        if spans := by_rank.get(rank):
            pid, tid = processes.setdefault(machine, mesh.size + 2 + len(processes)), rank + 2
            yield _name("process_name", pid, tid, f"machine {machine}")
            yield _name("thread_name", pid, tid, f"rank {rank}")
            yield from _track(pid, tid, began, spans)
            for held, run in itertools.groupby(spans, lambda span: span.held):
                place = {"pid": pid, "ts": (next(run).end - began) // 1000}
                yield {"ph": "C", "name": f"rank {rank}", "args": {"bytes held": held}, **place}
    if any(len(spans) >= timeline.MOST_SPANS for spans in (calls, *by_rank.values())):
        _log.warning("skerry: the trace has only the first %d steps", timeline.MOST_SPANS)


def _track(pid: int, tid: int, began: int, spans: Sequence[Span]) -> Iterator[Event]:
    def stretch(name: str, kind: str, covered: Sequence[Span], **args: Any) -> Event:
        start, end = (covered[0].start - began) // 1000, (covered[-1].end - began) // 1000
        if received := sum(span.received for span in covered):
            args["bytes received"] = received
        if waited := sum(span.waited for span in covered):
            args["ms waiting"] = waited / 1e6
        place = {"pid": pid, "tid": tid, "ts": start, "dur": max(0, end - start)}
        return {"ph": "X", "name": name, "cat": kind, "args": args, **place}

    for site, run in itertools.groupby(spans, lambda span: span.site):
        if site:
            steps, (filename, number) = list(run), sites.place_of(site)
            yield stretch(sites.brief(site), "line", steps, file=filename, line=number)
            yield from (stretch(span.name, "step", [span]) for span in steps)


def _name(kind: str, pid: int, tid: int, name: str) -> Event:
    """Perfetto writes the number after the name, where it could be taken for a rank."""
    return {"ph": "M", "name": kind, "pid": pid, "tid": tid, "args": {"name": f"{name}, id"}}
