"""Running a program on a mesh: against NumPy, or on its own for its bits."""

import contextlib
import math
import random
import tempfile
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

import numpy as np

import skerry as sk
from skerry.layout import MONOIDS
from tests.support.programs.writing import (
    NUMPY_ERRORS,
    Line,
    Program,
    data,
    execute,
    numpy_scope,
)

Bits = dict[str, np.ndarray]
Scope = dict[str, Any]


def run(program: Program, mesh: sk.Mesh, between: Callable[[Bits], Any] | None = None) -> Bits:
    """The arrays left at the end. `between` is called with the live ones after each line."""
    with _scope_on(mesh, program) as scope:
        for line in program.lines:
            with contextlib.suppress(NameError, *NUMPY_ERRORS):
                execute(line, scope)
            if between:
                between(_arrays(scope))
        return {name: x.to_numpy() for name, x in _arrays(scope).items()}


def check(program: Program, mesh: sk.Mesh) -> Bits:
    """Like `run`, with NumPy alongside.

    A result that may be rounded otherwise is read, checked and given to NumPy in place of its
    own. Errors then never pile up, and all other lines can be held to NumPy's very bits.
    """
    theirs, hidden = numpy_scope(), 0.0
    with _scope_on(mesh, program) as ours:
        for line in program.lines:
            if any(name not in ours for name in line.names[1:]):
                continue
            name, pending = line.names[0], any(_is_pending(ours.get(x)) for x in line.names)
            with _noting(program, line.text):
                terms = _terms(line, theirs) if line.error == "terms" else 0.0
                ours["added"], theirs["added"] = _sums_within_a_line(hidden)
                if not _both(line, ours, theirs) or name not in ours:
                    continue
                got, want = ours[name], theirs[name]
                assert (got.shape, got.dtype) == (want.shape, want.dtype)
                if want.dtype.kind in "fc" and (line.error or pending):
                    # A partial's error goes by the size of its terms, which are out of sight.
                    got = got.to_numpy()
                    _assert_close(got, want, terms + hidden * pending, _count(line, theirs))
                    hidden = max(hidden, np.max(terms, initial=0, where=np.isfinite(terms)))
                    if isinstance(want, np.generic):
                        theirs[name] = got[()]
                    elif want.flags.writeable:
                        want[...] = got
                del got  # a view that outlived its `del` could have a later write refused
        bits = {name: x.to_numpy() for name, x in _arrays(ours).items()}
    with _noting(program, "the end"):
        assert_same_bits(bits, _arrays(theirs))
    return bits


@contextlib.contextmanager
def short_of_memory(mesh: sk.Mesh, results: Bits) -> Iterator[None]:
    """The mesh's memory is a tenth of what a program's results take."""
    ledger = mesh._program.ledger
    limit = ledger.limit
    ledger.limit = max(1, sum(x.nbytes for x in results.values()) // (10 * mesh.size))
    try:
        yield
    finally:
        ledger.limit = limit


def assert_same_bits(a: Bits, b: Bits, *, nan_payloads: bool = False) -> None:
    assert a.keys() == b.keys()
    for name, x in a.items():
        y = b[name]
        assert (x.shape, x.dtype) == (y.shape, y.dtype), name
        if x.tobytes() != y.tobytes():
            same = not nan_payloads and _one_nan(x) == _one_nan(y)
            assert same, f"{name} differs:\n{x!r}\n{y!r}"


def shrink(program: Program, test: Callable[[Program], Any]) -> Program:
    """Leave out every line that `test` can fail without."""
    for line in reversed(program.lines):
        shorter = program._replace(lines=tuple(x for x in program.lines if x is not line))
        try:
            test(shorter)
        except Exception:
            program = shorter
    return program


def _both(line: Line, ours: Scope, theirs: Scope) -> bool:
    """Run a line on each side, and say whether it took effect. Both must raise, or neither."""
    try:
        execute(line, ours)
    except (NameError, *NUMPY_ERRORS) as error:
        if "cannot be told" in str(error):  # promise 1 lets a write through a view be refused
            return False
        try:
            execute(line, theirs)
        except (NameError, *NUMPY_ERRORS):
            return False
        raise
    execute(line, theirs)
    return True


def _sums_within_a_line(hidden: float) -> tuple[Callable[[Any], Any], Callable[[Any], Any]]:
    """Two partials may be added before they are reduced, and the rest of a formula would magnify
    that rounding. So such a sum is checked and given to NumPy, as a whole line's would be.
    """
    sums: list[np.ndarray | None] = []

    def ours(x: sk.Array) -> sk.Array:
        sums.append(x.to_numpy() if _is_pending(x) else None)
        return x

    def theirs(want: Any) -> Any:
        if not sums or (got := sums.pop(0)) is None:
            return want
        assert (got.shape, got.dtype) == (want.shape, want.dtype)
        _assert_close(got, want, hidden, 1)
        return got[()]

    return ours, theirs


def _terms(line: Line, scope: Scope) -> Any:
    def size(x: np.ndarray) -> np.ndarray:
        return np.abs(x.astype(complex))

    sizes = scope | {name: size(scope[name]) for name in line.names[1:]}
    sizes |= dict.fromkeys(("new", "data"), lambda *spec: size(data(*spec)))
    with contextlib.suppress(*NUMPY_ERRORS):
        execute(line, sizes)
    return sizes.get(line.names[0], 0.0)


def _count(line: Line, scope: Scope) -> int:
    """About as many terms as any one result has."""
    result = scope[line.names[0]]
    scanned = result.shape if "cum" in line.text else ()
    return max([max(scope[name].size for name in line.names) // max(1, result.size), *scanned])


def _assert_close(got: np.ndarray, want: np.ndarray, terms: Any, count: int) -> None:
    want = np.asarray(want)
    info, finite = np.finfo(want.dtype), np.isfinite(want)
    if want.dtype.kind == "f":
        np.testing.assert_array_equal(got[~finite], want[~finite])
    np.testing.assert_array_equal(np.isfinite(got), finite)
    with np.errstate(all="ignore"):
        # NumPy adds along most axes one term at a time, so its own error grows with the count.
        slack = (16 + count / 2) * float(info.eps) * (np.abs(want.astype(complex)) + terms)
        wrong = finite & (np.abs(got.astype(complex) - want) > slack + float(info.tiny))
    assert not wrong.any(), f"got {got[wrong]}, and NumPy {want[wrong]}"


def _is_pending(x: sk.Array | None) -> bool:
    return x is not None and any(isinstance(p, sk.Partial) for p in x.placements)


def _one_nan(x: np.ndarray) -> bytes:
    if x.dtype.kind == "c":
        return _one_nan(x.real) + _one_nan(x.imag)
    return (np.where(np.isnan(x), math.nan, x) if x.dtype.kind == "f" else x).tobytes()


def _arrays(scope: Scope) -> Bits:
    return {name: x for name, x in scope.items() if name[0] == "v"}


@contextlib.contextmanager
def _scope_on(mesh: sk.Mesh, program: Program) -> Iterator[Scope]:
    def placements(seed: int, x: Any) -> list[Any]:
        rng = random.Random(seed)
        monoid = rng.choice([name for name, own in MONOIDS.items() if x.dtype.kind in own.kinds])
        options = [sk.Replicate(), sk.Partial(monoid), *[*map(sk.Shard, range(x.ndim))] * 3]
        return rng.choices(options, k=mesh.ndim)

    def new(seed: int, shape: tuple[int, ...], dtype: str) -> sk.Array:
        x = data(seed, shape, dtype)
        return sk.asarray(x, placements=placements(seed, x) if seed % 5 > 1 else None)

    def loaded(x: sk.Array, seed: int) -> sk.Array:
        sk.save(x, "random")
        return sk.load("random", placements=placements(seed, x) if seed % 2 else None)

    def opened(x: sk.Array, seed: int) -> sk.Array:
        path, rng = folders.enter_context(tempfile.TemporaryDirectory()), random.Random(seed)
        sk.to_zarr(x, f"{path}/x", chunks=tuple(rng.randint(n // 4 + 1, n + 1) for n in x.shape))
        return sk.open_zarr(f"{path}/x")

    scope = numpy_scope() | {"xp": sk, "new": new, "intersect1d": sk.intersect1d, "isin": sk.isin}
    scope["moved"] = lambda x, seed: x.redistribute(placements(seed, x))
    scope["mapped"] = lambda f, x: sk.apply_gufunc(f, "()->()", x, output_dtypes=x.dtype)
    scope |= {"loaded": loaded, "opened": opened}
    with (
        mesh.as_default(),
        mock.patch.object(mesh._program, "policy", program.policy),
        contextlib.ExitStack() as folders,
    ):
        folders.callback(scope.clear)  # a line's lambda has it for globals, and a plan keeps that
        yield scope


@contextlib.contextmanager
def _noting(program: Program, where: str) -> Iterator[None]:
    try:
        yield
    except Exception as error:
        error.add_note(f"at {where}, in\n{program}")
        raise
