"""`scipy.sparse.linalg`: iterative solvers whose vectors stay on the mesh.

The script runs SciPy's own iteration. That is ordinary NumPy code, but for the few names by which
it makes vectors and operators, and a copy of the function gets ours in their place.
"""

import functools
import inspect
import operator
import pkgutil
from collections.abc import Callable
from dataclasses import dataclass, replace
from types import FunctionType
from typing import Any

import numpy as np

from skerry.api import sparse, wrappers
from skerry.api.array import Array
from skerry.driver.data import matrices
from skerry.integrations.wrapping import mesh_of, sk
from skerry.ops.scipy_calls import Call
from skerry.scipy._tables import Handler, argument, by_scipy, changed, each, publish

Product = Callable[[Any], Any]


@dataclass
class _Operator:
    """What the solvers need of a `LinearOperator`, which would read its vectors."""

    mesh: Any
    shape: tuple[int, int]
    dtype: np.dtype
    forward: Product
    adjoint: Product
    ndim = 2

    def matvec(self, x: Any) -> Any:
        return sk.asarray(self.forward(x), device=self.mesh).reshape(self.shape[0])

    def rmatvec(self, x: Any) -> Any:
        return sk.asarray(self.adjoint(x), device=self.mesh).reshape(self.shape[1])

    __matmul__ = __mul__ = matvec


def _operator(a: Any, mesh: Any) -> _Operator:
    if isinstance(a, _Operator):
        return a
    if wrappers.is_sparse(type(a)) and hasattr(a, "format"):
        placed = matrices.placed(a)  # so it is compared once, and not at each step
        forward, backward = (
            functools.partial(sparse.contracted, matrix=a, ours=(0,), use=use, placed=placed)
            for use in (sparse.PLAIN, sparse.TRANSPOSED)
        )
        return _Operator(mesh, a.shape, a.dtype, forward, lambda x: backward(x.conj()).conj())
    if isinstance(a, (Array, np.ndarray)):
        if a.ndim != 2:
            raise ValueError(f"expected a matrix, and got shape {a.shape}")
        a = sk.asarray(a, device=mesh)
        return _Operator(mesh, a.shape, a.dtype, a.__matmul__, lambda x: (x.conj() @ a).conj())
    a = pkgutil.resolve_name("scipy.sparse.linalg:aslinearoperator")(a)
    return _Operator(mesh, a.shape, a.dtype, *_products(a, mesh))


def _products(a: Any, mesh: Any) -> tuple[Product, Product]:
    """An operator that SciPy has made from others has them as its `args`."""
    kind = type(a).__name__.strip("_").removesuffix("LinearOperator")
    kinds = "Matrix", "AdjointMatrixOperator", "Sum", "Product", "Scaled", "Adjoint", "Transposed"
    if kind not in kinds or not type(a).__module__.startswith("scipy."):
        return a._matvec, a._rmatvec  # which SciPy documents for subclasses
    first, *rest = [a.A] if "Matrix" in kind else a.args
    p = _operator(first, mesh)
    if "Matrix" in kind:
        return p.matvec, p.rmatvec
    if kind == "Adjoint":
        return p.rmatvec, p.matvec
    if kind == "Transposed":
        return lambda x: p.rmatvec(x.conj()).conj(), lambda x: p.matvec(x.conj()).conj()
    if kind == "Scaled":
        return lambda x: rest[0] * p.matvec(x), lambda x: np.conj(rest[0]) * p.rmatvec(x)
    q = _operator(rest[0], mesh)
    if kind == "Sum":
        return lambda x: p.matvec(x) + q.matvec(x), lambda x: p.rmatvec(x) + q.rmatvec(x)
    return lambda x: p.matvec(q.matvec(x)), lambda x: q.rmatvec(p.rmatvec(x))


def _system(mesh: Any, a: Any, m: Any, start: Any, b: Any) -> tuple[Any, ...]:
    """The operator, the preconditioner, the first guess and the right-hand side."""
    own = [getattr(a, name, operator.pos) for name in ("psolve", "rpsolve")]
    a = _operator(a, mesh)
    m = _Operator(mesh, a.shape, a.dtype, *own) if m is None else _operator(m, mesh)
    if a.shape[0] != a.shape[1] or m.shape != a.shape:
        raise ValueError(f"expected square matrices of one shape, and got {a.shape} and {m.shape}")
    dtype = np.result_type(*(x.dtype if x.dtype.char in "fdFD" else float for x in (a, b)))

    def vector(x: Any) -> Any:
        if np.shape(x) not in (a.shape[:1], (a.shape[0], 1)):
            raise ValueError(f"shapes of A {a.shape} and a vector {np.shape(x)} are incompatible")
        return sk.asarray(x, dtype, device=mesh, copy=True).reshape(-1)

    b = vector(b)
    if isinstance(start, str):
        if start != "Mb":
            raise ValueError(f'x0 must be a vector or "Mb", and not {start!r}')
        return a, m, m.matvec(b.copy()), b
    return a, m, sk.zeros_like(b) if start is None else vector(start), b


class _Overlay:
    def __init__(self, module: Any, **names: Any) -> None:
        vars(self).update(names, _module=module)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._module, name)


def _read(function: Callable[..., Any]) -> Callable[..., Any]:
    """The solver's sums with single numbers are then the script's, and cost the mesh nothing."""

    def reading(*args: Any, **kwargs: Any) -> Any:
        x = function(*args, **kwargs)
        return x.to_numpy()[()] if isinstance(x, Array) and not x.ndim else x

    return reading


def _names(mesh: Any, lengths: tuple[int, ...]) -> dict[str, Any]:
    def zeros(shape: Any, dtype: Any = float) -> Any:
        is_vector = np.ndim(shape) == 0 or len(shape) == 1
        is_ours = is_vector and np.ravel(shape)[0] in lengths
        return sk.zeros(shape, dtype, device=mesh) if is_ours else np.zeros(shape, dtype)

    def kept(convert: Callable[..., Any]) -> Callable[..., Any]:
        return lambda x, *more: x if isinstance(x, Array) and not more else convert(x, *more)

    norm = _read(np.linalg.norm)
    numpys = {name: _read(getattr(np, name)) for name in ("dot", "inner", "vdot")}
    numpys |= {"zeros": zeros, "asarray": kept(np.asarray)}
    return numpys | {
        "np": _Overlay(np, linalg=_Overlay(np.linalg, norm=norm), **numpys),
        "norm": norm,
        "make_system": functools.partial(_system, mesh),
        "aslinearoperator": functools.partial(_operator, mesh=mesh),
        "convert_pydata_sparse_to_scipy": lambda a: a,
        "LinearOperator": lambda shape, matvec, rmatvec: _Operator(
            mesh, shape, np.dtype(float), matvec, rmatvec
        ),
    }


def _solved(call: Call, **more: Any) -> Any:
    mesh = mesh_of(*call.given.values())
    call = changed(call, b=sk.asarray(argument(call, "b"), device=mesh))
    if isinstance(start := argument(call, "x0"), (np.ndarray, list)):
        call = changed(call, x0=sk.asarray(start, device=mesh))
    theirs = inspect.unwrap(pkgutil.resolve_name(call.function))
    if not {"make_system", "aslinearoperator"} & {*theirs.__code__.co_names}:
        raise RuntimeError(
            f"{call.__name__} is not what Skerry expects. Install the version of SciPy that is "
            f"listed in Skerry's page on other packages"
        )
    names = _names(mesh, tuple(np.shape(argument(call, "A")) or argument(call, "A").shape))
    vars(names["np"]).update(more)
    clone = FunctionType(theirs.__code__, theirs.__globals__ | names, None, theirs.__defaults__)
    clone.__kwdefaults__ = theirs.__kwdefaults__
    return replace(call, function=clone)()


class _Basis(list[Any]):
    """GMRES's vectors. As rows of one array, each write would make a new value of all of it."""

    def __getitem__(self, key: Any) -> Any:
        rows = key[0] if isinstance(key, tuple) else key
        return (
            _Basis(super().__getitem__(rows)) if type(rows) is slice else super().__getitem__(rows)
        )

    def __setitem__(self, key: Any, vector: Any) -> None:
        super().__setitem__(key[0] if isinstance(key, tuple) else key, vector.copy())

    __array_ufunc__ = None

    def __rmatmul__(self, weights: np.ndarray) -> Any:
        return sum(weight * vector for weight, vector in zip(weights, self, strict=True))


def _cg(call: Call) -> Any:
    """It branches only on a norm, so its other numbers may stay on the mesh: one wait a step."""
    return _solved(call, dot=np.dot, vdot=np.vdot)


def _gmres(call: Call) -> Any:
    return _solved(call, empty=lambda shape, dtype: _Basis([None] * shape[0]))


def _with_vectors_here(call: Call) -> Any:
    """ARPACK keeps its own vectors, in the script. A matrix stays on the mesh, unless SciPy has to
    factorise it: given only its products, it would invert it by iterations that may never end."""
    names = ["A", "M", "Minv", "OPinv"]
    if argument(call, "sigma") is not None:
        names = [] if argument(call, "OPinv") is None else names
    elif argument(call, "Minv") is None:
        names.remove("M")
    kept = {name: _by_products(a) for name in names if isinstance(a := argument(call, name), Array)}
    why = "cannot factorise a matrix. Give OPinv with sigma, or Minv with M"
    return by_scipy(changed(call, **kept), why, must_read=True)


def _by_products(a: Array) -> Any:
    def forward(x: np.ndarray) -> np.ndarray:
        return (a @ x).to_numpy()

    def adjoint(x: np.ndarray) -> np.ndarray:
        return (x.conj().T @ a).to_numpy().conj().T

    make = pkgutil.resolve_name("scipy.sparse.linalg:LinearOperator")
    return make(a.shape, forward, adjoint, forward, a.dtype, adjoint)


TABLE: dict[str, Handler] = {
    **each("eigs eigsh svds", _with_vectors_here),
    **each("bicg bicgstab cgs lsmr lsqr minres qmr tfqmr", _solved),
    "cg": _cg,
    "gmres": _gmres,
}
publish(__name__, TABLE)
