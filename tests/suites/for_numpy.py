"""NumPy's tests of the functions that we also have, with each call of one made on the mesh.

The arguments go to the mesh and the results come back, so the tests check our values, dtypes and
errors. A call stays with NumPy if it has data that no mesh holds, or writes to an argument.
"""

import functools
import inspect
from types import ModuleType

import numpy as np

import skerry as sk

MODULES = """
    lib/tests/test_arraypad lib/tests/test_arraysetops lib/tests/test_function_base
    lib/tests/test_histograms lib/tests/test_nanfunctions lib/tests/test_shape_base
    lib/tests/test_twodim_base lib/tests/test_type_check _core/tests/test_function_base
    _core/tests/test_numeric _core/tests/test_shape_base fft/tests/test_helper
    fft/tests/test_pocketfft
"""
PATHS = [f"numpy/{module}.py" for module in MODULES.split()]
OPTIONS = "-m", "not slow", "-k", "not greater_max_int32"  # that one would fill 32 GiB
# The tests build their data with these, or they write to an argument, or they are about memory.
LEFT_TO_NUMPY = """
    arange array asanyarray asarray ascontiguousarray asfortranarray copy empty empty_like full
    full_like ones ones_like zeros zeros_like copyto fill_diagonal place put put_along_axis putmask
    load may_share_memory save shares_memory can_cast finfo iinfo result_type broadcast_to
    isdtype issubdtype
""".split()  # noqa: SIM905
OURS = {}  # by the id of NumPy's function or module


def fits(x):
    """Whether this argument is one that a mesh could take."""
    if isinstance(x, (list, tuple)):
        return all(map(fits, x))
    if type(x) is np.ndarray or isinstance(x, np.generic):
        return fits(x.dtype)
    if isinstance(x, type):
        return issubclass(x, (np.number, np.bool, int, float, complex))
    if isinstance(x, np.dtype):
        return x.kind in "biufc" and x.isnative
    return x is None or type(x) in (bool, int, float, complex, str, slice, range)


def each(x, kind, change):
    if isinstance(x, (list, tuple)):
        items = [each(item, kind, change) for item in x]
        return type(x)(*items) if hasattr(x, "_fields") else type(x)(items)
    return change(x) if isinstance(x, kind) else x


def read(x):
    return x.to_numpy()[()] if x._is_scalar else x.to_numpy()


def on_the_mesh(theirs, ours):
    @functools.wraps(theirs)
    def call(*args, **kwargs):
        given = inspect.signature(theirs).bind(*args, **kwargs).arguments
        has_text = has_strings(args[:1]) or not fits(np.dtype(given.get("dtype")))
        if given.get("out") is not None or has_text or not fits((*args, *kwargs.values())):
            return theirs(*args, **kwargs)
        kwargs = {name: each(x, np.ndarray, sk.asarray) for name, x in kwargs.items()}
        return each(ours(*each(args, np.ndarray, sk.asarray), **kwargs), sk.Array, read)

    return call


def has_strings(x):
    return any(map(has_strings, x)) if isinstance(x, (list, tuple)) else isinstance(x, str)


def prepare():
    for theirs, ours in ((np.fft, sk.fft), (np.linalg, sk.linalg), (np, sk)):
        overlay = OURS[id(theirs)] = ModuleType(theirs.__name__)
        for name in set(ours.__all__) & set(dir(theirs)) - set(LEFT_TO_NUMPY):
            function = getattr(theirs, name)
            if inspect.isfunction(getattr(ours, name)) and not isinstance(function, np.ufunc):
                OURS[id(function)] = on_the_mesh(function, getattr(ours, name))
        vars(overlay).update({name: OURS.get(id(x), x) for name, x in vars(theirs).items()})


@functools.cache
def rebind(owner):
    """Only the tests see our functions. NumPy's own modules, and so its assertions, are left."""
    for name, x in list(vars(owner).items()):
        if type(x) in (list, tuple) and any(id(item) in OURS for item in x):
            setattr(owner, name, type(x)(OURS.get(id(item), item) for item in x))
        elif id(x) in OURS and inspect.ismodule(owner):
            setattr(owner, name, OURS[id(x)])


def adapt(item):
    for owner in filter(None, (item.module, item.cls)):
        rebind(owner)
    parameters = getattr(getattr(item, "callspec", None), "params", {})
    parameters.update({name: OURS.get(id(x), x) for name, x in parameters.items()})
    return True
