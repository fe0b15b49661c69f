"""`scipy.special`. Its ufuncs need nothing from us, but `SCIPY_ARRAY_API` hides some of them in
functions that would read our arrays."""

from typing import Any

import numpy as np
import scipy.special

from skerry.integrations.patching import Function
from skerry.ops.scipy_calls import Call
from skerry.scipy._lines import Elementwise
from skerry.scipy._samples import Samples
from skerry.scipy._tables import Handler, argument, by_scipy, declare, each, publish

_FUNCTIONS = """assoc_laguerre comb diric factorial factorial2 factorialk h1vp h2vp ivp jvp kvp
    lambertw multigammaln perm polygamma sinc softplus spherical_in spherical_jn spherical_kn
    spherical_yn yvp zeta"""


def _hides_ufunc(name: str) -> bool:
    inner = getattr(getattr(scipy.special, "_ufuncs", None), name, None)
    return isinstance(inner, np.ufunc) and not isinstance(getattr(scipy.special, name), np.ufunc)


def _inexact(call: Call) -> Any:
    if argument(call, "exact"):
        return by_scipy(call, "needs exact=False, since exact integers may not fit an array")
    return Elementwise()(call)


def _ufunc(hiding: Function) -> Any:
    """It takes `out` and `where` on a mesh too, and keeps a `DataArray`'s labels."""
    return getattr(scipy.special._ufuncs, hiding.__name__)


TABLE: dict[str, Handler] = {
    **each(_FUNCTIONS, Elementwise()),
    **each("comb factorial factorial2 factorialk perm", _inexact),
    **each("log_softmax softmax", Samples("x")),
    "logsumexp": Samples("a b"),
}
_HIDDEN = [name for name in scipy.special.__all__ if _hides_ufunc(name) and name not in TABLE]
publish(__name__, TABLE, dict.fromkeys(_HIDDEN, _ufunc))
declare(
    __name__,
    "scipy.special:ufuncs",
    lambda original, /, *args, **kwargs: _ufunc(original)(*args, **kwargs),
    *(f"scipy.special:{name}" for name in _HIDDEN),
)
