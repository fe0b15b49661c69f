"""SciPy's tests of the Array API, with `skerry` as the namespace.

It is held to all that `array_api_strict` is: the tests that SciPy excuses that from are left out.
"""

from types import SimpleNamespace

import numpy as np
import scipy.conftest

import skerry as sk

MODULES = {
    "cluster": "vq",
    "constants": "constants",
    "differentiate": "differentiate",
    "fft": "basic helper real_transforms",
    "integrate": "quadrature",
    "signal": "windows",
    "special": "logsumexp",
    "stats": "entropy morestats quantile stats variation",
}
PATHS = [f"scipy/{part}/tests/test_{x}.py" for part in MODULES for x in MODULES[part].split()]
OPTIONS = "-m", "array_api_backends and not slow and not xslow"


def prepare():
    excuse = scipy.conftest.skip_or_xfail_xp_backends

    def as_for_strict(request, how):
        backend = SimpleNamespace(__name__="array_api_strict")
        excuse(SimpleNamespace(node=request.node, keywords=request.keywords, param=backend), how)

    scipy.conftest.skip_or_xfail_xp_backends = as_for_strict


def adapt(item):
    """The test that would have had NumPy gets us, and keeps its name."""
    if is_numpys := item.callspec.params.get("xp") is np:
        item.callspec.params["xp"] = sk
    return is_numpys
