"""`scipy.linalg`: SciPy's own routines on each matrix of a stack, and `sk.linalg` for one matrix
that may be too large for a worker."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.api.linalg import large
from skerry.api.linalg.matrices import adjoint
from skerry.integrations.wrapping import mesh_of, sk
from skerry.ops.scipy_calls import Axes, Call, leaves, rebuilt
from skerry.scipy._lines import Lines, Operands, arrays_among, prepared, trial
from skerry.scipy._tables import Handler, argument, bound, by_scipy, changed, each, publish, slot_of

_LONGEST = 8  # side of a matrix that is tried out as it is


def _at_the_end(axes: Axes, own: int, ndim: int) -> Axes:
    return tuple(range(ndim - own, ndim))


@dataclass(frozen=True)
class Matrices(Lines):
    """A row of the table. The last two dimensions of each operand are whole, or a vector's one."""

    form: Callable[[Axes, int, int], Axes] = _at_the_end
    longest: int = 2**27
    workspace: int = 48
    advice: str = (
        "Build it from sk.linalg's solve, qr, svd or eigh, which take a matrix of any size"
    )
    # For one matrix, `sk.linalg`'s function, if it can do what the call asks, or else None.
    spread: Callable[[Call], Any] = lambda call: None
    # The same for a matrix that the workers share. It is also given the operands.
    shared: Callable[..., Any] | None = None
    is_square: bool = True  # or else `shared` takes any shape

    def __call__(self, call: Call) -> Any:
        if (result := self._if_shared(call)) is not None:
            return result
        ndims = {k: np.ndim(call.given[k]) for k in arrays_among(call, self.operands.split())}
        is_large = any(np.size(call.given[slot]) > 2**20 for slot in ndims)
        if is_large and max(ndims.values()) == 2 and (result := self.spread(call)) is not None:
            return result
        return self.over(call, {k: _at_the_end((), min(n, 2), n) for k, n in ndims.items()})

    def _if_shared(self, call: Call) -> Any:
        first, *others = self.operands.split()
        names = [first, *(name for name in others if argument(call, name) is not None)]
        a, *rest = given = [argument(call, name) for name in names]
        mesh = next((x.mesh for x in given if isinstance(x, sk.Array)), None)
        if not (self.shared and mesh and np.ndim(a) == 2 and all(map(np.ndim, rest))):
            return None
        if not large.is_shared(a := sk.asarray(a, device=mesh)):
            return None
        if self.is_square and a.shape[0] != a.shape[1]:
            return None
        operands = [a, *(sk.asarray(b, device=mesh) for b in rest)]
        if any(b.shape[-2:][0] != len(a) for b in operands):
            raise ValueError(f"shapes of a {a.shape} and b {operands[1].shape} are incompatible")
        dtype = _working_dtype(call, names, operands)
        _check_finite(call, operands)
        if not operands[-1].size:  # SciPy then factorises nothing, and so finds nothing singular
            return operands[-1].astype(dtype)
        return self.shared(call, *(x.astype(dtype, copy=False) for x in operands))

    def tried(self, call: Call, operands: Operands) -> list[Any]:
        """On small matrices whose sides are in the same order, and so tell the results' sides."""
        sides = {call.given[slot].shape[d] for slot, axes in operands.items() for d in axes}
        small = {n: k for k, n in enumerate(sorted(n for n in sides if n > _LONGEST), _LONGEST + 1)}
        samples = {}
        for slot, axes in operands.items():
            x = call.given[slot]
            shape = [small.get(n, n) if d in axes else 1 for d, n in enumerate(x.shape)]
            core = np.eye(shape[-2], shape[-1]) if len(axes) == 2 else 1
            samples[slot] = np.broadcast_to(core, shape).astype(x.dtype)
        result, real = trial(call, samples), {k: n for n, k in small.items()}
        shaped = {
            path: np.broadcast_to(np.zeros((), x.dtype), [real.get(n, n) for n in x.shape])
            for path, x in leaves(result)
            if isinstance(x, np.ndarray)
        }
        return [rebuilt(result, shaped)]


def _working_dtype(call: Call, names: Sequence[str], operands: list[Any]) -> np.dtype:
    """The one to which SciPy casts its operands. It also checks the options."""
    samples = {slot_of(call, k): np.eye(2, dtype=x.dtype) for k, x in zip(names, operands)}
    _, first = next(leaves(call.having(samples)()))
    return np.result_type(first, 1j if any(x.dtype.kind == "c" for x in operands) else 1)


def _if_only(function: Callable[..., Any], *names: str, **needed: Any) -> Callable[[Call], Any]:
    """`function` of the named arguments, if the call has these settings and no others."""

    def spread(call: Call) -> Any:
        given = {k: x for k, x in bound(call).items() if not k.startswith(("overwrite", "check"))}
        if given.keys() != {*names, *needed} or any(given[k] != x for k, x in needed.items()):
            return None
        mesh = mesh_of(*given.values())
        operands = [sk.asarray(given[name], device=mesh) for name in names]
        dtype = _working_dtype(call, names, operands)
        _check_finite(call, operands)
        return function(*(x.astype(dtype, copy=False) for x in operands))

    return spread


def _check_finite(call: Call, operands: list[Any]) -> None:
    is_checked = argument(call, "check_finite") and not sk.asarray(operands[0]).mesh.dry_run
    if is_checked and not all(np.isfinite(x).all() for x in operands):
        raise ValueError("array must not contain infs or NaNs")


def _cholesky(call: Call, a: Any) -> Any:
    return np.linalg.cholesky(a, upper=not argument(call, "lower"))


def _substituted(call: Call, a: Any, b: Any) -> Any:
    lower, trans = bool(argument(call, "lower")), argument(call, "trans")
    if trans not in (0, "N"):
        a, lower = a.mT if trans in (1, "T") else a.mT.conj(), not lower
    return large.solve(a, b, lower, bool(argument(call, "unit_diagonal")))


def _solved(call: Call, a: Any, b: Any = None) -> Any:
    """`solve`, or without `b`, `inv`."""
    kind, lower = argument(call, "assume_a") or "gen", bool(argument(call, "lower"))
    b = sk.eye(len(a), dtype=a.dtype, device=a.mesh) if b is None else b
    if kind.endswith("triangular"):
        lower = kind.startswith("lower")
    if argument(call, "transposed"):
        a, lower = a.mT, not lower
    if kind.endswith("triangular"):
        return large.solve(a, b, lower)
    if kind.startswith("pos"):
        factor = large.cholesky(a if lower else a.mT.conj(), upper=False)
        return large.solve(factor.mT.conj(), large.solve(factor, b, True), False)
    if kind.startswith(("sym", "her")):
        a = _mirrored(a, lower, is_plain=kind.startswith("sym"))
    return large.solve(a, b) if kind.startswith(("gen", "sym", "her")) else None


def _mirrored(a: Any, lower: bool, is_plain: bool = False) -> Any:
    """The Hermitian matrix, or the symmetric one, of which `a` has one triangle."""
    half, diagonal = np.tril(a, -1) if lower else np.triu(a, 1), np.triu(np.tril(a))
    return half + (half.mT + diagonal if is_plain else adjoint(half) + diagonal.real)


def _tall_qr(a: Any) -> Any:
    return tuple(np.linalg.qr(a))


def _thin_svd(a: Any) -> Any:
    return tuple(np.linalg.svd(a, full_matrices=False))


def _shared_qr(call: Call, a: Any) -> Any:
    mode = argument(call, "mode")
    if argument(call, "pivoting") or mode == "raw":
        return None
    if mode == "r":
        return tuple(large.qr(a, len(a), with_q=False))
    return tuple(np.linalg.qr(a, "reduced" if mode == "economic" else "complete"))


def _shared_svd(call: Call, a: Any) -> Any:
    if not argument(call, "compute_uv"):
        return np.linalg.svdvals(a)
    return tuple(np.linalg.svd(a, bool(argument(call, "full_matrices"))))


def _shared_eigh(call: Call, a: Any, b: Any = None) -> Any:
    """As in LAPACK, the factor of `b` makes a general problem a standard one."""
    lower, kind = argument(call, "lower"), argument(call, "type")
    is_bare = call.__name__ == "eigvalsh" or argument(call, "eigvals_only")
    if b is None:
        found = large.eigh(a, "L" if lower else "U", not is_bare)
        return found[0] if is_bare else tuple(found)
    a, factor = _mirrored(a, lower), large.cholesky(b if lower else adjoint(b), upper=False)
    for _ in range(2):  # from each side
        a = adjoint(large.solve(factor, a, True) if kind == 1 else adjoint(factor) @ a)
    values, *vectors = large.eigh(a, "L", not is_bare)
    if is_bare:
        return values
    return values, factor @ vectors[0] if kind == 3 else large.solve(
        adjoint(factor), vectors[0], False
    )


def _whole_spectrum(call: Call) -> Any:
    if any(argument(call, f"subset_by_{kind}") is not None for kind in ("index", "value")):
        raise ValueError(f"on a mesh, call {call.__name__} without a subset, and slice its result")
    return Matrices("a b", shared=_shared_eigh)(call)


def _norm(call: Call) -> Any:
    a, order, axis, keepdims = (argument(call, x) for x in ("a", "ord", "axis", "keepdims"))
    if not isinstance(a, sk.Array) or not a.size:
        return by_scipy(call)
    # LAPACK's norms come as doubles. SciPy uses them for a matrix that is contiguous.
    tried = prepared(changed(call, a=np.ones((2,) * a.ndim, a.dtype)), ())()
    _check_finite(call, [a])
    if a.ndim == 1 and order in (None, 2) and type(tried) is float:
        return _length(a).astype(float)
    found = np.linalg.norm(a, order, axis, keepdims)
    is_lapacks = type(tried) is float and a._mimic().flags.forc and min(a.shape) > 1
    return found.astype(float) if is_lapacks else found


def _length(x: Any) -> Any:
    """As in BLAS, no square overflows or vanishes. To scale by a power of two rounds nothing."""
    if x.dtype.char in "fF":
        return np.linalg.norm(x.astype(np.result_type(x.dtype, float))).astype(np.float32)
    largest = abs(x).max()
    scale = np.where(largest > 2.0**400, 2.0**-600, np.where(largest < 2.0**-400, 2.0**600, 1))
    parts = (x.real, x.imag) if x.dtype.kind == "c" else (x,)
    return np.sqrt(sum(((part * scale) ** 2).sum() for part in parts)) / scale


def _by_factor(call: Call) -> Any:
    """A factor of ours is a tuple, which holds the matrix, and whether it is the lower one."""
    factor, is_lower = argument(call, "c_and_lower")
    options = {"lower": bool(is_lower), "check_finite": argument(call, "check_finite")}
    solve = sk.scipy.linalg.solve_triangular
    if np.ndim(b := argument(call, "b")) == 1 < np.ndim(factor) - 1:
        return _by_factor(changed(call, b=np.reshape(b, (-1, 1))))[..., 0]
    first, second = ("N", "C") if is_lower else ("C", "N")
    return solve(factor, solve(factor, b, first, **options), second, **options)


def _cho_factor(call: Call) -> Any:
    return sk.scipy.linalg.cholesky(*call.args, **call.kwargs), argument(call, "lower")


TABLE: dict[str, Handler] = {
    **each("lu pinvh polar", Matrices("a")),
    **each("coshm cosm expm sinhm sinm tanhm tanm", Matrices("A")),
    **each("eigh eigvalsh", _whole_spectrum),
    "cho_factor": _cho_factor,
    "cho_solve": _by_factor,
    "cholesky": Matrices("a", shared=_cholesky),
    "det": Matrices("a", shared=lambda call, a: np.linalg.det(a)),
    "inv": Matrices("a", shared=_solved),
    "norm": _norm,
    "pinv": Matrices("a"),
    "qr": Matrices(
        "a", spread=_if_only(_tall_qr, "a", mode="economic"), shared=_shared_qr, is_square=False
    ),
    "solve": Matrices("a b", spread=_if_only(np.linalg.solve, "a", "b"), shared=_solved),
    "solve_triangular": Matrices("a b", shared=_substituted),
    "svd": Matrices(
        "a",
        spread=_if_only(_thin_svd, "a", full_matrices=False),
        shared=_shared_svd,
        is_square=False,
    ),
    "svdvals": Matrices("a", spread=_if_only(np.linalg.svdvals, "a")),
}
publish(__name__, TABLE)
