"""Making one call twice: SciPy's on NumPy's arrays, and ours on the same arrays on a mesh."""

import importlib
import warnings

import numpy as np

import skerry as sk
from skerry.ops.scipy_calls import leaves


class On:
    """Marks an argument that goes on the mesh."""

    def __init__(self, values, placements=None):
        self.values, self.placements = np.asarray(values), placements


def field(*shape, dtype="f8", seed=0):
    values = np.random.default_rng(seed).random(shape) + 0.1
    return (values * 40 if np.dtype(dtype).kind in "iu" else values).astype(dtype)


def read(x):
    return x.to_numpy() if isinstance(x, sk.Array) else x


def call(package, name, args, kwargs, place):
    module, _, name = name.rpartition(".")
    function = getattr(importlib.import_module(f"{package}.{module}"), name)
    args = [place(x) if isinstance(x, On) else x for x in args]
    kwargs = {key: place(x) if isinstance(x, On) else x for key, x in kwargs.items()}
    with warnings.catch_warnings(action="ignore"):
        return function(*args, **kwargs)


def ours(name, *args, **kwargs):
    return call(
        "skerry.scipy", name, args, kwargs, lambda x: sk.asarray(x.values, placements=x.placements)
    )


def theirs(name, *args, **kwargs):
    return call("scipy", name, args, kwargs, lambda x: x.values.copy())


def same(found, expected, exact=False, anywhere=False, singles=False):
    """The types, shapes, dtypes and values are equal. Unless it may be `anywhere`, some of it is
    on the mesh."""
    if not isinstance(expected, (np.ndarray, np.generic)):
        assert type(found).__name__ == type(expected).__name__
    on_mesh = False
    for path, right in leaves(expected):
        if path and str(path[-1]).startswith("_"):
            continue
        part = found
        for key in path:
            part = part[key] if isinstance(key, int) else getattr(part, key)
        on_mesh |= isinstance(part, sk.Array)
        part, right = np.asarray(read(part)), np.asanyarray(right)
        right = right.filled(np.nan) if np.ma.is_masked(right) else np.asarray(right)
        assert (part.shape, part.dtype) == (right.shape, right.dtype), path
        if exact or right.dtype.kind in "biu":
            np.testing.assert_array_equal(part, right, err_msg=str(path))
        else:
            close = 1e-3 if singles or right.dtype.char in "fF" else 1e-9
            scale = np.abs(right[np.isfinite(right)]).max(initial=0)
            np.testing.assert_allclose(part, right, close, close * scale, err_msg=str(path))
    assert on_mesh or anywhere


def compare(name, *args, exact=False, **kwargs):
    found = ours(name, *args, **kwargs)
    same(found, theirs(name, *args, **kwargs), exact)
    return found
