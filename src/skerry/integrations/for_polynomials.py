"""NumPy's polynomial evaluators, which take any array but NumPy's for a single point."""

import inspect
from typing import Any

import numpy as np

from skerry.api.array import Array
from skerry.integrations.patching import Function
from skerry.integrations.wrapping import wraps


def _points_are_ours(args: tuple[Any, ...], kwargs: dict[str, Any]) -> bool:
    return isinstance(args[0] if args else kwargs.get("x"), Array)


@wraps(
    "numpy.polynomial.polynomial:polyval",
    "numpy.polynomial.polynomial:polyvalfromroots",
    "numpy.polynomial.chebyshev:chebval",
    "numpy.polynomial.hermite:hermval",
    "numpy.polynomial.hermite_e:hermeval",
    "numpy.polynomial.laguerre:lagval",
    "numpy.polynomial.legendre:legval",
    applies=_points_are_ours,
    in_place=True,
)
def _at_every_point(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    """The coefficients or roots get the axes that they would beside a NumPy array."""
    call = inspect.signature(original).bind(*args, **kwargs)
    call.apply_defaults()
    x, terms, tensor = call.args
    terms = np.array(terms, ndmin=1)
    if tensor:
        terms = terms.reshape(terms.shape + (1,) * x.ndim)
    elif "r" in call.arguments and x.ndim >= terms.ndim:
        raise ValueError("with tensor=False, the roots must have more dimensions than the points")
    return original(x, terms, tensor=False)
