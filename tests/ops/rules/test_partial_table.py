"""Each entry of `PASSES` claims f(a ⊕ b ⊕ c) = f(a) ⊕ f(b) ⊕ f(c). This tries to refute it."""

import itertools

import numpy as np
import pytest

from skerry.layout import MONOIDS
from skerry.plan.partials import PASSES, Linearity
from tests.support.arrays import DTYPES, edge_values

STRUCTURAL = {
    "product": lambda x, y: (x[..., None, :] @ y[..., None])[..., 0],
    "transpose": np.transpose,
    "rearrange": lambda x: x[:, None],
    **{
        name: lambda x, own=own: own.combine.reduce(x, axis=-1, dtype=x.dtype)
        for name, own in MONOIDS.items()
    },
}


def holds(operation, monoid, linearity, dtype):
    function = STRUCTURAL.get(operation) or getattr(np, operation)
    count = 2 if operation == "product" else getattr(function, "nin", 1)
    combine, identity, _ = MONOIDS[monoid]
    # Any order of a sum overflows somewhere, so the largest floats are left out.
    values = np.append(edge_values(dtype, extremes=False), np.asarray(identity(dtype), dtype))
    rng = np.random.default_rng(0)
    terms = rng.choice(values, (count, 3, 20_000, 2))
    terms[:, 1:, :5000] = identity(dtype)  # as if two of the three shards were empty

    def total(parts):
        return combine(combine(parts[0], parts[1]), parts[2])

    wholes = [total(own) for own in terms]
    for partial in itertools.combinations(range(count), 1 if linearity.alone else count):
        operands = [terms[i] if i in partial else [wholes[i]] * 3 for i in range(count)]
        got, want = total(list(map(function, *operands))), function(*wholes)
        if not np.array_equal(got, want, equal_nan=True):
            return False
        # The sign of max(0.0, -0.0) depends on the order in NumPy too. That of a sum does not.
        signed = monoid == "sum" and dtype.kind == "f"
        if signed and (np.signbit(got) != np.signbit(want))[want == 0].any():
            return False
    return True


def refuted(operation, monoid, linearity):
    kinds = set(linearity.kinds) & set(MONOIDS[monoid].kinds)
    dtypes = [dtype for dtype in map(np.dtype, DTYPES) if dtype.kind in kinds]
    # Half-precision products are rounded, so their order shows.
    dtypes = [x for x in dtypes if (monoid, x) != ("prod", np.float16)]
    with np.errstate(all="ignore"):
        return [dtype for dtype in dtypes if not holds(operation, monoid, linearity, dtype)]


@pytest.mark.parametrize(("operation", "monoid"), PASSES)
def test_each_entry_is_a_homomorphism(operation, monoid):
    assert not refuted(operation, monoid, PASSES[operation, monoid])


@pytest.mark.parametrize(
    ("operation", "monoid", "linearity"),
    [
        ("add", "sum", Linearity("i", alone=True)),
        ("multiply", "sum", Linearity("f", alone=True)),  # by infinity
        ("product", "sum", Linearity("f", alone=True)),
        ("negative", "sum", Linearity("f")),  # the identity, -0.0, becomes 0.0
        ("subtract", "sum", Linearity("f")),  # likewise
        ("multiply", "sum", Linearity("i")),
        ("minimum", "max", Linearity("i")),
        ("logical_and", "any", Linearity("b")),
    ],
)
def test_a_tempting_entry_is_refuted(operation, monoid, linearity):
    assert refuted(operation, monoid, linearity)
