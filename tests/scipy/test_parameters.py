"""Every parameter in SciPy's own signatures, beside SciPy.

Each function has a plain call. Each of its parameters then takes other values in turn, on data of
several dtypes and placements. The long form tries every pair of parameters as well.
"""

import inspect
import itertools
import pkgutil
import random

import numpy as np
import pytest

import skerry as sk
from skerry.ops.scipy_calls import leaves
from skerry.scipy import _tables, ndimage
from tests.scipy.comparing import On, field, ours, same, theirs
from tests.scipy.settings import LEFT_TO_SCIPY, beside, plain_call, values_for

PLACES = list(_tables.listed())
KINDS = "doubles", "gaps", "singles", "integers"


def parameters_of(place):
    try:
        return inspect.signature(pkgutil.resolve_name(place)).parameters
    except AttributeError:
        pytest.skip("this SciPy lacks the function")


@pytest.mark.parametrize("place", PLACES)
def test_scipy_has_no_parameter_that_we_have_not_met(place):
    names = {k for k, x in parameters_of(place).items() if x.kind is not x.VAR_KEYWORD}
    assert names <= {*_tables.listed()[place], *LEFT_TO_SCIPY.get(place.partition(":")[2], ())}


def test_a_parameter_that_we_have_not_met_is_left_to_scipy(mesh, monkeypatch):
    monkeypatch.setitem(_tables.listed(), "scipy.ndimage:sobel", ["input"])
    x = sk.asarray(field(6, 7))
    assert isinstance(ndimage.sobel(x), sk.Array)
    assert type(ndimage.sobel(x, 0)) is type(ndimage.sobel(x, axis=0)) is np.ndarray
    with pytest.raises(sk.PlanError, match="sobel does not take axis"):
        ndimage.sobel(sk.broadcast_to(x[0, 0], (4000, 4000)), axis=0)


def as_kind(x, kind, turn):
    """The same operand with other numbers, and split along other dimensions."""
    if not isinstance(x, On):
        return x
    values, ndim = x.values.copy(), x.values.ndim
    if values.dtype == float:
        if kind == "gaps":
            values.flat[values.size // 3] = np.nan
        values = (values * 9 + 1).astype("i2") if kind == "integers" else values
        values = values.astype("f4") if kind == "singles" else values
    return On(values, (sk.Shard(turn % ndim), sk.Shard(turn // ndim % ndim)))


def differs(place, given, kind, turn):
    """What is amiss, or else "". None if SciPy itself refuses the call."""
    name = place.removeprefix("scipy.").replace(":", ".")
    kwargs, args = {key: as_kind(x, kind, turn) for key, x in given.items()}, []
    for key, parameter in parameters_of(place).items():
        if parameter.kind is parameter.POSITIONAL_ONLY:
            args.append(kwargs.pop(key))
        elif parameter.kind is parameter.VAR_POSITIONAL:
            args += [as_kind(x, kind, turn) for x in kwargs.pop(key)]

    def result(call):
        found = call(name, *args, **kwargs)
        if name.endswith(("eigs", "eigsh", "svds")):  # Their vectors have any sign.
            return np.sort(abs(next(x for _, x in leaves(found) if x.ndim == 1)))
        if name.startswith("sparse"):
            return found[0]
        if name.endswith("cho_factor"):  # The other triangle is undefined.
            return (np.tril if given.get("lower") else np.triu)(found[0])
        if name.endswith("norm"):
            return np.asarray(found)
        return found([-0.5, 1.25, 4]) if callable(found) else found

    try:
        expected = result(theirs)
    except Exception:
        return None
    try:
        singles = kind in ("singles", "integers") or "dtype" in given  # as SciPy may compute in
        same(result(ours), expected, anywhere=True, singles=singles)
    except Exception as error:
        settings = {key: x for key, x in given.items() if not isinstance(x, (On, np.ndarray))}
        return f"{name} of {kind}, {turn}, {list(given)} {settings}: {error!r:.400}"
    return ""


@pytest.mark.parametrize("place", PLACES)
def test_each_parameter(mesh, place, request):
    plain, chance, faults = plain_call(place), random.Random(place), []
    names = [name for name in _tables.listed()[place] if name in parameters_of(place)]
    others = {name: values_for(place, name) for name in _tables.listed()[place]}
    changes = [beside(place, name) | {name: x} for name, values in others.items() for x in values]
    trials = [({}, kind) for kind in KINDS]
    if request.config.getoption("thorough"):
        pairs = (a | b for a, b in itertools.combinations(changes, 2) if a.keys() != b.keys())
        trials += [(pair, chance.choice(KINDS)) for pair in pairs]
        trials += itertools.product(changes, KINDS)
    trials += [(change, chance.choice(KINDS)) for change in changes]
    untried = set(names)
    for change, kind in trials:
        turn = chance.randrange(9)
        for data in kind, "doubles":
            if (fault := differs(place, plain | change, data, turn)) is not None:
                untried -= {*plain, *change}
                faults.append(fault)
                break
    assert not any(faults), "\n".join(filter(None, faults))
    assert not untried, "settings.py has no value for these that SciPy takes"
