"""`scipy.linalg`: SciPy's own routines on each matrix of a stack, and `sk.linalg` for one matrix
that may be too large for a worker."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.integrations.wrapping import sk
from skerry.ops.scipy_calls import Axes, Call, leaves, rebuilt
from skerry.scipy._lines import Lines, Operands, arrays_among, trial
from skerry.scipy._tables import Handler, argument, bound, changed, each, publish

_LONGEST = 8  # side of a matrix that is tried out as it is


def _at_the_end(axes: Axes, own: int, ndim: int) -> Axes:
    return tuple(range(ndim - own, ndim))


@dataclass(frozen=True)
class Matrices(Lines):
    """A row of the table. The last two dimensions of each operand are whole, or a vector's one."""

    form: Callable[[Axes, int, int], Axes] = _at_the_end
    longest: int = 2**27
    workspace: int = 48
    advice: str = "For a larger matrix, see what sk.linalg has"
    # For one matrix, `sk.linalg`'s function, if it can do what the call asks, or else None.
    spread: Callable[[Call], Any] = lambda call: None

    def __call__(self, call: Call) -> Any:
        ndims = {k: np.ndim(call.given[k]) for k in arrays_among(call, self.operands.split())}
        is_large = any(np.size(call.given[slot]) > 2**20 for slot in ndims)
        if is_large and max(ndims.values()) == 2 and (result := self.spread(call)) is not None:
            return result
        return self.over(call, {k: _at_the_end((), min(n, 2), n) for k, n in ndims.items()})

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


def _if_only(function: Callable[..., Any], *names: str, **needed: Any) -> Callable[[Call], Any]:
    """`function` of the named arguments, if the call has these settings and no others."""

    def spread(call: Call) -> Any:
        given = {k: x for k, x in bound(call).items() if not k.startswith(("overwrite", "check"))}
        if given.keys() != {*names, *needed} or any(given[k] != x for k, x in needed.items()):
            return None
        operands = [given[name] for name in names]
        is_checked = argument(call, "check_finite") and not sk.asarray(operands[0]).mesh.dry_run
        if is_checked and not all(np.isfinite(x).all() for x in operands):
            raise ValueError("array must not contain infs or NaNs")
        return function(*operands)

    return spread


def _tall_qr(a: Any) -> Any:
    return tuple(np.linalg.qr(a))


def _thin_svd(a: Any) -> Any:
    return tuple(np.linalg.svd(a, full_matrices=False))


def _whole_spectrum(call: Call) -> Any:
    if any(argument(call, f"subset_by_{kind}") is not None for kind in ("index", "value")):
        raise ValueError(f"on a mesh, call {call.__name__} without a subset, and slice its result")
    return Matrices("a b")(call)


def _norm(call: Call) -> Any:
    a, order, axis, keepdims = (argument(call, x) for x in ("a", "ord", "axis", "keepdims"))
    bound(call)
    if argument(call, "check_finite") and not a.mesh.dry_run and not np.isfinite(a).all():
        raise ValueError("array must not contain infs or NaNs")
    return np.linalg.norm(a, order, axis, keepdims)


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
    **each("cholesky det inv lu pinvh polar", Matrices("a")),
    **each("coshm cosm expm sinhm sinm tanhm tanm", Matrices("A")),
    **each("eigh eigvalsh", _whole_spectrum),
    "cho_factor": _cho_factor,
    "cho_solve": _by_factor,
    "norm": _norm,
    "pinv": Matrices("a"),
    "qr": Matrices("a", spread=_if_only(_tall_qr, "a", mode="economic")),
    "solve": Matrices("a b", spread=_if_only(np.linalg.solve, "a", "b")),
    "solve_triangular": Matrices("a b"),
    "svd": Matrices("a", spread=_if_only(_thin_svd, "a", full_matrices=False)),
    "svdvals": Matrices("a", spread=_if_only(np.linalg.svdvals, "a")),
}
publish(__name__, TABLE)
