"""Noticing that a library has been set up otherwise on a worker than on the driver.

What compiled code keeps cannot be read, and a package's setting may look like its own affair. Both
show in what a function returns. So both sides try the function on the same made-up operands. Each
does so in a rehearsal, where it changes no file, reaches no server, may crash, and leaves nothing
set. Whatever cannot be compared safely is let pass.
"""

import contextlib
import ctypes
import functools
import math
import os
import resource
import sys
import time
import traceback
import warnings
from collections.abc import Callable, Collection, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from skerry.net.threads import stacks_of_others
from skerry.ops.shipping import compiled, rehearsals
from skerry.ops.shipping.owners import is_installed, is_users, package_of
from skerry.ops.shipping.rehearsals import Act, Call, Verdict
from skerry.units import GiB

_LARGEST = 2**22  # elements of an operand
_MOST_MEMORY = GiB
_MOST_COMPARED = 500  # numbers, which fit in one note
_ONLY_WAITING = {"skerry", "ipykernel", "IPython", "zmq", "ray"}  # in their own threads
_MOST_FILES, _MOST_TRIES, _TRIES_OF_BOUNDS = 256, 20, 2
_M_PERTURB, _FILLERS = -6, (0x41, 0xBE)  # for `mallopt`, and two bytes for unused memory
_RESULT = "result:"
_PATIENCE, _LONGEST, _FOR_FURTHER_SCALES = 1, 5, 0.5  # seconds
# The operands lie between each of these and twice it. A setting may be a limit or a threshold.
_SCALES = 1.0, 30.0, 1e4, -1.0, 1e-3, 250.0, 8.0, -1e3
# Another processor may round in another way. A function that magnifies that is not compared.
_TOLERANCE, _NOISE, _NUDGE = 1e-4, 1e-6, 4  # The last is in units of the last place.


class Sample(NamedTuple):
    """What the driver's function gave."""

    shapes: tuple[tuple[int, ...], ...]
    dtypes: tuple[np.dtype, ...]
    numbers: tuple[tuple[float, str], ...] = ()  # for each of the `_SCALES` that could be compared
    files: tuple[tuple[str, Any], ...] = ()  # that it read, and their stamps
    # It was taken only for arrays that Numba has frozen, which are often tables to look data up in.
    is_only_for_arrays: bool = False


def taken(
    function: Callable[..., Any], shapes: Sequence[tuple[int, ...]], dtypes: Sequence[np.dtype]
) -> Sample | None:
    """None unless the function repeats itself, both in one process and in another."""
    sample = Sample(tuple(shapes), tuple(dtypes))
    if max(map(math.prod, shapes), default=0) > _LARGEST:
        return None

    def if_steady(scale: float) -> np.ndarray:
        tries = (0, _FILLERS[0]), (0, _FILLERS[1]), (_NUDGE, _FILLERS[0])
        first, again, nudged = (_numbers_of(function, sample, scale, *x) for x in tries)
        is_steady = first.tobytes() == again.tobytes() and _are_close(
            first, nudged, _TOLERANCE / 10
        )
        return first if is_steady else first[:0]

    steady, files = _rehearsed(if_steady, _SCALES)
    # The second try is just what a worker does, in case one call leaves something for the next.
    if not steady or not (agreed := steady.items() & _tried(function, sample, steady).items()):
        return None
    numbers = tuple(x for x in steady.items() if x in agreed)
    return sample._replace(numbers=numbers, files=tuple((x, _stamp_of(x)) for x in sorted(files)))


def may_be_computing() -> bool:
    """Whether another thread may be inside OpenBLAS, or about to be. A fork would then hang."""
    for frame in stacks_of_others().values():
        homes = [x.f_globals.get("__name__") for x, _ in traceback.walk_stack(frame)]
        package = package_of(homes[0])
        # A pool's `run` is innermost if it has been given a compiled function.
        is_waiting = package in sys.stdlib_module_names and frame.f_code.co_name != "run"
        if not (is_waiting or package in _ONLY_WAITING):
            return True
        if "__main__" in homes or any(map(is_users, homes)):
            return True
    return False


def differs(function: Callable[..., Any], sample: Sample) -> bool:
    """On a worker. If a file has changed meanwhile, a difference says nothing of any library.
    Nor does one that goes away in another try. A function that draws random numbers and answers yes
    or no may have repeated itself on the driver by chance."""
    drivers = {scale: np.frombuffer(bytes.fromhex(x)) for scale, x in sample.numbers}

    def agreement(found: dict[float, str]) -> dict[float, bool]:
        ours = {scale: np.frombuffer(bytes.fromhex(x)) for scale, x in found.items()}
        return {scale: _are_close(drivers[scale], x, _TOLERANCE) for scale, x in ours.items()}

    def if_out_of_bounds(scale: float) -> np.ndarray:
        """Made-up data may index past a table's end, where each process has other bytes. No other
        result counts, since this compiles afresh and the real work does not."""
        compiled.check_bounds()
        try:
            _numbers_of(function, sample, scale)
        except IndexError:
            return drivers[scale]
        return np.append(drivers[scale], 0)  # It cannot agree, but shows that the try has ended.

    differing = {
        k for k, agrees in agreement(_tried(function, sample, drivers)).items() if not agrees
    }
    end, as_it_is = time.monotonic() + _LONGEST, functools.partial(_numbers_of, function, sample)
    checked = set[float]()  # Compiling may take longer than a try is given.
    for run in [if_out_of_bounds] * _TRIES_OF_BOUNDS + [as_it_is] * _MOST_TRIES:
        if differing and time.monotonic() < end:
            again = agreement(_rehearsed(run, drivers)[0])
            differing -= {k for k, agrees in again.items() if agrees}
            checked.update(again if run is if_out_of_bounds else ())
    if sample.is_only_for_arrays:
        differing &= checked
    return bool(differing) and all(_stamp_of(path) == stamp for path, stamp in sample.files)


def _stamp_of(path: str) -> tuple[int, int] | None:
    with contextlib.suppress(OSError):
        return (status := os.stat(path)).st_size, status.st_mtime_ns
    return None


def _tried(
    function: Callable[..., Any], sample: Sample, scales: Collection[float]
) -> dict[float, str]:
    return _rehearsed(functools.partial(_numbers_of, function, sample), scales)[0]


def _rehearsed(
    run: Callable[[float], np.ndarray], scales: Collection[float]
) -> tuple[dict[float, str], set[str]]:
    """The numbers by scale, and the files of data that it opened. A scale is left out if it fails.
    So are all from the first that is kept from anything, as it may then have gone another way."""
    files = set[str]()

    def run_and_tell() -> None:
        _limit_memory()
        start = time.process_time()
        with warnings.catch_warnings(action="ignore"), np.errstate(all="ignore"):
            for k, scale in enumerate(scales):
                with contextlib.suppress(Exception):
                    if (numbers := run(scale)).size:
                        rehearsals.note(f"{_RESULT} {scale} {numbers.tobytes().hex()}")
                if not k:  # The first call may have compiled something.
                    start = time.process_time()
                elif time.process_time() > start + _FOR_FURTHER_SCALES:
                    return

    def judge(call: Call, _: set[str]) -> Verdict:
        if call.act is Act.OPEN and _may_be_data(call.path) and len(files) < _MOST_FILES:
            files.add(call.path)
        is_change = call.act is not Act.OPEN and call.path.startswith("/")
        if is_change and "/__pycache__" in call.path:
            return Verdict.PREVENT
        is_call = call.act is Act.RUN or (call.act is Act.CONNECT and call.path)
        return (
            Verdict.STOP if is_call or (is_change and call.path != "/dev/null") else Verdict.ALLOW
        )

    notes = rehearsals.rehearse(run_and_tell, judge, _PATIENCE, longest=_LONGEST)
    results = sorted(x.split()[1:] for x in notes if x.startswith(_RESULT))
    found = {float(scale): numbers for scale, numbers in results}
    return {scale: found[scale] for scale in scales if scale in found}, files


def _may_be_data(path: str) -> bool:
    is_machines = path.startswith(("/proc/", "/sys/", "/dev/", "/etc/", "/lib", "/usr/"))
    is_code = is_installed(path) or path.endswith((".py", ".pyc")) or ".so" in Path(path).suffixes
    return not (is_machines or is_code or os.path.isdir(path))


def _limit_memory() -> None:
    """The driver's machine may have far less than a worker's."""
    mapped = int(Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize()
    soft, hard = resource.getrlimit(resource.RLIMIT_AS)
    if soft == resource.RLIM_INFINITY or soft > mapped + _MOST_MEMORY:
        resource.setrlimit(resource.RLIMIT_AS, (mapped + _MOST_MEMORY, hard))


def _numbers_of(
    function: Callable[..., Any],
    sample: Sample,
    scale: float,
    nudge: int = 0,
    filler: int = _FILLERS[0],
) -> np.ndarray:
    rng, operands = np.random.default_rng(0), []
    for shape, dtype in zip(sample.shapes, sample.dtypes, strict=True):
        # They rise along the last axis, as depths and times do.
        values = np.sort(1 + rng.random(math.prod(shape))).reshape(shape)
        step = np.finfo(dtype).eps if dtype.kind in "fc" else 0
        operands.append(_scaled(values + nudge * step * rng.normal(size=shape), scale, dtype))
    _fill_unused_memory(filler)
    returned = function(*operands)
    results = [np.ravel(x) for x in (returned if isinstance(returned, tuple) else [returned])]
    parts = [y for x in results for y in ((x.real, x.imag) if x.dtype.kind == "c" else [x])]
    most = _MOST_COMPARED // len(parts)
    return np.concatenate([x[:: x.size // most + 1].astype(float) for x in parts])


def _fill_unused_memory(byte: int) -> None:
    """A function may leave a part of `np.empty` as it is, for data that it never expected. That
    must not pass for a result. NumPy keeps a few small blocks of each size, and C has the rest."""
    getattr(ctypes.CDLL(None), "mallopt", max)(_M_PERTURB, byte)
    held = [np.full(size, byte, np.uint8) for size in range(4, 1024, 4) for _ in range(7)]
    del held


def _scaled(values: Any, scale: float, dtype: np.dtype) -> np.ndarray:
    """Integers stay small, as they may be indices or counts."""
    factor = abs(scale) if dtype.kind in "fc" else 1
    shift = 3 * factor if scale < 0 and dtype.kind in "fc" else 0
    return np.asarray(values * factor - shift).astype(dtype)


def _are_close(first: np.ndarray, second: np.ndarray, tolerance: float) -> bool:
    margin = _NOISE + tolerance * np.abs(first[np.isfinite(first)]).max(initial=0)
    return first.shape == second.shape and np.allclose(first, second, 0, margin, equal_nan=True)
