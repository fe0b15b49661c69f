"""`scipy.special`. Its ufuncs need nothing from us, but `SCIPY_ARRAY_API` hides some of them in
functions that would read our arrays."""

from typing import Any

import numpy as np
import scipy.special

from skerry.ops.scipy_calls import Call
from skerry.scipy._lines import Elementwise
from skerry.scipy._samples import Samples
from skerry.scipy._tables import Handler, argument, by_scipy, each, publish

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


def _with_out(call: Call) -> Any:
    """The function is a ufunc at heart, which takes `out` and `where` on a mesh too."""
    return getattr(scipy.special._ufuncs, call.__name__)(*call.args, **call.kwargs)


TABLE: dict[str, Handler] = {
    **dict.fromkeys(filter(_hides_ufunc, scipy.special.__all__), _with_out),
    **each(_FUNCTIONS, Elementwise()),
    **each("comb factorial factorial2 factorialk perm", _inexact),
    **each("log_softmax softmax", Samples("x")),
    "logsumexp": Samples("a b"),
}
publish(__name__, TABLE)
