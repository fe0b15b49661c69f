"""Record every rank's steps and every machine's log during a job, for `where_time_goes.py`."""

import time
from pathlib import Path
from typing import Any

import machine_log
import numpy as np

import skerry as sk
from skerry.driver.program import sites
from skerry.tools import tracing

_MOST_SAMPLES = 4096  # of a machine's log: its last 13 minutes


def begin(mesh: sk.Mesh) -> None:
    with (program := mesh._program).interruptible(), program.lock:
        program.begin(0)
        program.tell(tracing._BEGIN, (), (range(mesh.size),))


def write(mesh: sk.Mesh, path: Path, phases: dict[str, tuple[float, float]], log: str) -> None:
    """`phases` has the driver's times for each, and `log` is a path on every machine."""
    with (program := mesh._program).interruptible(), program.lock:
        by_rank = program.ask(tracing._END)
    origin, names, rows = min(began for began, _ in phases.values()), dict[str, int](), []
    for rank, spans in by_rank.items():
        for x in spans:
            name = f"{sites.brief(x.site).split()[0] if x.site else '-'} {x.name}"
            times = x.start / 1e9 - origin, x.end / 1e9 - origin, x.waited / 1e9
            rows.append((rank, names.setdefault(name, len(names)), *times, x.received))
    samples = _on_each_rank(mesh, lambda _: _samples(log, origin))
    samples = samples[:, : np.isfinite(samples[:, :, 0]).sum(axis=1).max()]
    kinds = _on_each_rank(mesh, lambda _: np.frombuffer(_processor().ljust(64).encode(), np.uint8))
    np.savez_compressed(
        path,
        spans=np.array(rows, np.float32),
        names=list(names),
        samples=samples,
        phases=list(phases),
        bounds=np.array(list(phases.values())) - origin,
        processors=[bytes(x).decode().strip() for x in kinds],
        clocks=_on_each_rank(mesh, _clock_error),
    )


def _on_each_rank(mesh: sk.Mesh, function: Any) -> np.ndarray:
    """Stack the array that `function(comm)` returns on each rank."""
    placements = tuple(map(sk.Shard, range(mesh.ndim)))
    ones = (None,) * mesh.ndim
    each = sk.local_map(lambda comm: function(comm)[ones], placements=placements, timeout=300)
    return each.to_numpy().reshape(mesh.size, *each.shape[mesh.ndim :])


def _samples(log: str, origin: float) -> np.ndarray:
    found = np.full((_MOST_SAMPLES, width := len(machine_log.COLUMNS)), np.nan, np.float32)
    if log and Path(log).exists():
        values = np.frombuffer(Path(log).read_bytes(), np.float64)
        rows = values[: values.size // width * width].reshape(-1, width)
        rows = rows[rows[:, 0] > origin - 1][:_MOST_SAMPLES]
        found[: len(rows)] = rows - [origin, *rows[0, 1:]]
    return found


def _processor() -> str:
    lines = Path("/proc/cpuinfo").read_text().partition("\n\n")[0].splitlines()
    facts = {key.strip(): value.strip() for key, _, value in (x.partition(":") for x in lines)}
    return "{} {}/{}".format(*map(facts.get, ("model name", "cpu family", "model")))[-64:]


def _clock_error(comm: Any) -> np.ndarray:
    """Return this machine's time after each of a few barriers, from which clocks are compared."""
    times = []
    for turn in range(5):
        comm.all_reduce(np.zeros(1), axis=None, name=turn)
        times.append(time.time())
    return np.array(times)
