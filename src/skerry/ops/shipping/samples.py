"""Noticing that a compiled library has been set up otherwise on a worker than on the driver.

What it keeps cannot be read, but shows in what a function returns. So both sides try the function
on the same made-up operands. Each does so in a rehearsal, where it changes no file, reaches no
server, may crash, and leaves nothing set. Whatever cannot be compared safely is let pass.
"""

import functools
import math
import resource
import sys
import threading
import traceback
import warnings
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from skerry.ops.shipping import rehearsals
from skerry.ops.shipping.owners import is_users, package_of
from skerry.ops.shipping.rehearsals import Act, Call, Verdict
from skerry.units import GiB

_LARGEST = 2**22  # elements of an operand
_MOST_MEMORY = GiB
_MOST_COMPARED = 500  # numbers, which fit in one note
_ONLY_WAITING = {"skerry", "ipykernel", "IPython", "zmq", "ray"}  # in their own threads
_RESULT = "the result: "
_PATIENCE, _LONGEST = 1, 5  # seconds
# Another processor may round in another way. A function that magnifies that is not compared.
_TOLERANCE, _NOISE, _NUDGE = 1e-4, 1e-6, 4  # The last is in units of the last place.


class Sample(NamedTuple):
    """What the driver's function gave."""

    shapes: tuple[tuple[int, ...], ...]
    dtypes: tuple[np.dtype, ...]
    numbers: str


def taken(
    function: Callable[..., Any], shapes: Sequence[tuple[int, ...]], dtypes: Sequence[np.dtype]
) -> Sample | None:
    """None unless the function repeats itself, both in one process and in another."""
    sample = Sample(tuple(shapes), tuple(dtypes), "")
    if max(map(math.prod, shapes), default=0) > _LARGEST:
        return None

    def if_steady() -> np.ndarray:
        first, again, nudged = (_numbers_of(function, sample, k) for k in (0, 0, _NUDGE))
        is_steady = first.tobytes() == again.tobytes() and _are_close(
            first, nudged, _TOLERANCE / 10
        )
        return first if is_steady else first[:0]

    if (numbers := _rehearsed(if_steady)) and numbers == _tried(function, sample):
        return sample._replace(numbers=numbers)
    return None


def may_be_computing() -> bool:
    """Whether another thread may be inside OpenBLAS, or about to be. A fork would then hang."""
    for thread, frame in sys._current_frames().items():
        if thread == threading.get_ident():
            continue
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
    """On a worker."""
    ours = np.frombuffer(bytes.fromhex(_tried(function, sample)))
    drivers = np.frombuffer(bytes.fromhex(sample.numbers))
    return bool(ours.size) and not _are_close(drivers, ours, _TOLERANCE)


def _tried(function: Callable[..., Any], sample: Sample) -> str:
    return _rehearsed(functools.partial(_numbers_of, function, sample, 0))


def _rehearsed(run: Callable[[], np.ndarray]) -> str:
    """Empty if it fails, or if it was kept from anything, as it may then have gone another way."""

    def run_and_tell() -> None:
        _limit_memory()
        with warnings.catch_warnings(action="ignore"), np.errstate(all="ignore"):
            if (numbers := run()).size:
                rehearsals.note(_RESULT + numbers.tobytes().hex())

    def judge(call: Call, _: set[str]) -> Verdict:
        is_change = call.act is not Act.OPEN and call.path.startswith("/")
        if is_change and "/__pycache__" in call.path:
            return Verdict.PREVENT
        is_call = call.act is Act.RUN or (call.act is Act.CONNECT and call.path)
        return (
            Verdict.STOP if is_call or (is_change and call.path != "/dev/null") else Verdict.ALLOW
        )

    notes = rehearsals.rehearse(run_and_tell, judge, _PATIENCE, longest=_LONGEST)
    return "".join(x.removeprefix(_RESULT) for x in notes if x.startswith(_RESULT))


def _limit_memory() -> None:
    """The driver's machine may have far less than a worker's."""
    mapped = int(Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize()
    soft, hard = resource.getrlimit(resource.RLIMIT_AS)
    if soft == resource.RLIM_INFINITY or soft > mapped + _MOST_MEMORY:
        resource.setrlimit(resource.RLIMIT_AS, (mapped + _MOST_MEMORY, hard))


def _numbers_of(function: Callable[..., Any], sample: Sample, nudge: int) -> np.ndarray:
    rng, operands = np.random.default_rng(0), []
    for shape, dtype in zip(sample.shapes, sample.dtypes, strict=True):
        # They rise along the last axis, as depths and times do.
        values = np.sort(1 + rng.random(math.prod(shape))).reshape(shape)
        step = np.finfo(dtype).eps if dtype.kind in "fc" else 0
        operands.append(np.asarray(values + nudge * step * rng.normal(size=shape)).astype(dtype))
    returned = function(*operands)
    results = [np.ravel(x) for x in (returned if isinstance(returned, tuple) else [returned])]
    parts = [y for x in results for y in ((x.real, x.imag) if x.dtype.kind == "c" else [x])]
    most = _MOST_COMPARED // len(parts)
    return np.concatenate([x[:: x.size // most + 1].astype(float) for x in parts])


def _are_close(first: np.ndarray, second: np.ndarray, tolerance: float) -> bool:
    margin = _NOISE + tolerance * np.abs(first[np.isfinite(first)]).max(initial=0)
    return first.shape == second.shape and np.allclose(first, second, 0, margin, equal_nan=True)
