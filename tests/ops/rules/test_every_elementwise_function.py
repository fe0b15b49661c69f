"""Every elementwise function and operator, found by looking, on every pair of edge values."""

import inspect
import itertools
import operator
import random
import warnings

import numpy as np
import pytest

import skerry as sk
from skerry.api.functions import elementwise
from tests.support.arrays import DTYPES, assert_matches, edge_values

FUNCTIONS = sorted({getattr(sk, name): name for name in elementwise.__all__}.values())
OPERATORS = [
    *("add", "sub", "mul", "truediv", "floordiv", "mod", "pow", "and", "or", "xor"),
    *("lshift", "rshift", "lt", "le", "gt", "ge", "eq", "ne", "neg", "pos", "abs", "invert"),
]
IN_PLACE = [f"i{name}" for name in OPERATORS[:12]]
EXACT = {
    *(np.add, np.subtract, np.multiply, np.divide, np.sqrt, np.where, np.negative, np.abs),
    *(getattr(operator, i + name) for name in OPERATORS[:4] for i in ("", "i")),
}
SCALARS = [True, 2, -1, 300, 2**63, 0.5, -0.0, 1e300, np.nan, 1j]
SCALARS += [np.int8(-3), np.uint64(2), np.float32(0.1), np.float64(0.1), np.array(3, "i2")]


def arity(function):
    parameters = inspect.signature(function).parameters.values()
    return sum(p.default is p.empty and p.kind <= p.POSITIONAL_OR_KEYWORD for p in parameters)


def settings(count, most):
    """Operands: each dtype with itself, then `most` mixtures of dtypes and scalars, or all."""
    mixed = [
        own
        for own in itertools.product([*DTYPES, *SCALARS], repeat=count)
        if any(isinstance(x, str) for x in own)
    ]
    yield from ((dtype,) * count for dtype in DTYPES)
    if count > 1:
        yield from random.Random(count).sample(mixed, min(most, len(mixed)))


def compare(ours, theirs, setting, rng):
    """The operands lie along different dimensions, so each edge value meets every other."""
    data = [
        edge_values(x).reshape(-1, *[1] * d) if isinstance(x, str) else x
        for d, x in enumerate(setting)
    ]
    arrays = [d for d, x in enumerate(setting) if isinstance(x, str)]
    first = arrays[0]
    data[first] = np.broadcast_to(data[first], np.broadcast(*data).shape).copy()
    placed = [  # a later operand sometimes stays a NumPy array
        sk.asarray(x) if d == first or (d in arrays and rng.random() < 0.7) else x
        for d, x in enumerate(data)
    ]
    try:
        want = theirs(*data)
    except (TypeError, ValueError, OverflowError) as error:
        kind = next(k for k in (TypeError, ValueError, OverflowError) if isinstance(error, k))
        with pytest.raises(kind):
            ours(*placed).to_numpy()
        return
    got = ours(*placed)
    for own, right in zip(got, want) if isinstance(want, tuple) else [(got, want)]:
        if right.dtype.kind in "biu" or (right.dtype.kind == "f" and theirs in EXACT):
            assert_matches(own, right, exact=True)
        else:
            assert (own.shape, own.dtype) == (right.shape, right.dtype)
            info = np.finfo(right.dtype)
            np.testing.assert_allclose(own.to_numpy(), right, 4 * info.eps, info.tiny)


def check(mesh, ours, theirs, count, thorough):
    rng = random.Random(0)
    with mesh.as_default(), warnings.catch_warnings(action="ignore"):
        for setting in settings(count, 1000 if thorough else 12):
            if theirs.__name__ in IN_PLACE and isinstance(setting[0], np.ndarray):
                continue
            try:
                compare(ours, theirs, setting, rng)
            except BaseException as error:
                error.add_note(f"with operands {setting}")
                raise


@pytest.mark.parametrize("name", FUNCTIONS)
def test_function(meshes, thorough, name):
    ours, theirs = getattr(sk, name), getattr(np, name)
    check(meshes((3,)), ours, theirs, getattr(theirs, "nin", 0) or arity(ours), thorough)


@pytest.mark.parametrize("name", OPERATORS + IN_PLACE)
def test_operator(meshes, thorough, name):
    function = getattr(operator, f"__{name}__")
    check(meshes((3,)), function, function, arity(function), thorough)
