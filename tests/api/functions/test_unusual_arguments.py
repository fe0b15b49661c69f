"""Unusual arguments, which must give NumPy's answer all the same."""

import collections
import warnings
from fractions import Fraction

import numpy as np
import pytest

import skerry as sk
from tests.support.arrays import assert_matches

EXPRESSIONS = [
    *("xp.arange(0, 1, 0.1)", "xp.arange(0.5, 100, 3, dtype='i4')", "xp.arange(0, 1, xp.inf)"),
    *("xp.arange(2**60, 2**60 + 7, 2)", "xp.arange(300, dtype='u1')", "xp.arange(0, -1, xp.inf)"),
    *("xp.linspace(-10, 0, 7, dtype=int)", "xp.linspace(0, 1j, 5)", "xp.linspace(0, 1, 1)"),
    *("xp.full((2, 3), [1, 2, 3])", "xp.full(3, x.sum())", "xp.full_like(x, 2.7)", "xp.eye(3, 0)"),
    *("xp.asarray([x[0], x[1]])", "xp.asarray([x.sum(), 2.5])", "xp.meshgrid(x[0], x[:, 0])"),
    *("x.sum(())", "x[:0].sum(0)", "x[:0].argmax(1)", "x.argmax(keepdims=True)"),
    *("(x * 2**58).mean()", "(x > 3).var()", "xp.cumulative_sum(x > 3, axis=1, dtype=bool)"),
    *("(x > 3) @ (x.T > 4)", "x[:, :0] @ x[:, :0].T", "[1, 2, 3, 4] @ x", "xp.tensordot(x, x, 0)"),
    *("x[x[0, 1] : x[0, 3]]", "x[:: -(10**30)]", "x[:0].reshape(-1, 3)", "xp.roll(x, (1, 2), 0)"),
    *("xp.concat([x.astype('u8'), x], axis=None)", "xp.stack(x, axis=-1)", "xp.clip(x, 1.5, 4)"),
    *("xp.add(1, np.int8(2))", "xp.maximum(0, np.float32(1))", "xp.where(True, 1, 2.5)"),
    *("xp.argwhere(xp.ones((2, 0, 0)))", "xp.flatnonzero(x[:0])"),
    *("xp.arange(3, dtype='>i4') + 1", "x == None", "x != None"),
    *("x == 'a'", "x != 'a'", "'1' == x", "x != b'a'"),
    *("x == range(6)", "x - range(6)", "x.transpose(np.argsort([1, 0]))", "x[0].transpose(0)"),
    *("xp.trapezoid(x[0], x)", "xp.trapezoid(x[0, :5], dx=x[:, :4])", "xp.mgrid[0:3,]"),
    *("xp.logspace(0, 2, 3, base=[2, 3, 4])", "xp.logspace(x[0], 2, 3, base=x[:, :1])"),
    *("xp.mgrid[-80:80:0.1, 0:2] == 0", "xp.ogrid[0:1:3j, :5.0, 1:2:1j]"),
    *("xp.gradient(x, np.int32(111_000), edge_order=2)[0] * 1e5", "xp.correlate(x[0] > 1, [True])"),
    "xp.gradient(x, np.int64(3600 * 10**9), edge_order=2)[0] * 1e12",
    "xp.gradient(x + 35, np.float32(0.1), edge_order=2)",
    "xp.gradient(x + 35, np.float32([0.1, 0.9, 7.7, 9]), axis=0, edge_order=2)",
    *("xp.var(x.astype('f4'), mean=np.float64(3))", "xp.var(x, 0, mean=x[:1].astype('f4'))"),
    *("xp.diagonal(x, np.uint8(1))", "xp.diag(x[0], np.uint8(1))"),
    "xp.pad(xp.arange(400).reshape(2, 200), ((22, 49), (0, 0)), 'linear_ramp')",
    "xp.asarray([x[0, 0] * 1.0, 2**60 + 1], 'i8')",
    "xp.asarray(xp.array_equiv(xp.full(3, 0.1, 'f4'), 0.1))",
]


@pytest.mark.parametrize("text", EXPRESSIONS)
def test_expression(mesh, text):
    got, want = (
        eval(text, {"np": np, "xp": xp, "x": xp.arange(24).reshape(4, 6) % 7}) for xp in (sk, np)
    )
    assert_matches(got, want)


def test_a_single_boolean_cannot_index_flat(mesh):
    for key in (True, False, np.True_):
        with pytest.raises(IndexError, match="single boolean"):
            sk.arange(6).flat[key]


def test_a_misspelt_kind_of_sort_is_refused(mesh):
    x = sk.arange(6)
    for sort in (x.sort, x.argsort, lambda kind: np.sort(x, kind=kind)):
        sort(kind="mergesort")
        with pytest.raises(ValueError, match="sort kind"):
            sort(kind="bad")


@pytest.mark.parametrize(
    "text",
    [
        *("np.sum(x, 0, out=out[0])", "x.mean(0, out=out[0])", "np.nanmean(x, 0, out=out[0])"),
        *("np.cumsum(x, 0, out=out)", "np.einsum('ij,ij->j', x, x, out=out[0])"),
        *("np.add.reduce(x, out=out[0])", "np.add.accumulate(x, out=out)"),
        *("np.add.reduceat(x, [0, 9], out=out[:2])", "np.fmax.reduce(x, out=out[0])"),
    ],
)
def test_a_sum_is_worked_in_the_wider_dtype_of_out(mesh, text):
    x = np.random.default_rng(0).random((50, 4), "f4")
    got, want = (
        eval(text, {"np": np, "x": xp.asarray(x), "out": xp.zeros(x.shape)}) for xp in (sk, np)
    )
    assert_matches(got, want)


def test_einsum_works_in_the_wider_integers_of_out(mesh):
    x = sk.full((50, 2), 100, dtype="i1")
    assert np.einsum("ij,ij->j", x, x, out=sk.zeros(2, dtype=int)).tolist() == [500_000] * 2


def test_a_masked_scalar_is_refused(mesh):
    with pytest.raises(TypeError, match="mask would be lost"):
        sk.where(sk.ones(5) > 0, 1.0, np.ma.masked)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize(
    "call",
    [
        lambda x: np.var(x, axis=1, ddof=np.uint8(5)),
        lambda x: np.linalg.lstsq(x, x[:, 0], rcond=2)[0],
        lambda x: np.linalg.pinv(np.diag(x[0] * np.float32([1, 1, 1e-9])), rtol=None),
        lambda x: np.fft.rfftn(x, axes=(1, 1)),
        lambda x: np.fft.irfftn(x, axes=(1, 1)),
    ],
)
def test_unusual_options_mean_what_they_do_in_numpy(mesh, call):
    x = np.random.default_rng(0).normal(size=(5, 3)).astype(np.float32)
    np.testing.assert_allclose(call(sk.asarray(x)).to_numpy(), call(x), atol=1e-4, strict=True)


@pytest.mark.parametrize(
    "call",
    [
        lambda: sk.std(sk.arange(5), dtype=int),
        lambda: sk.arange(0, 5 + 2j),
        lambda: np.cov(sk.eye(2), fweights=[1, 1.5]),
    ],
)
def test_unusual_options_that_we_do_not_follow_are_refused(mesh, call):
    with pytest.raises(TypeError, match=r"on a mesh|must be integer"):
        call().to_numpy()


@pytest.mark.parametrize("exponent", [np.int8(-3), -1])
def test_a_power_that_cannot_be_stored_is_refused_before_its_exponent_is(mesh, exponent):
    x = sk.ones(3, dtype=bool)
    with pytest.raises(TypeError):
        try:
            x **= exponent
        except ValueError:  # A handler makes the call look at its exponent at once.
            pytest.fail("NumPy reports the cast first")


def outcome(code, xp):
    """What `code` leaves in `r`, or the kind of error that it raises, when `A` makes arrays."""
    names = {"np": np, "xp": xp, "A": xp.asarray, "Fraction": Fraction, **vars(collections)}
    try:
        with warnings.catch_warnings(action="ignore"):
            exec(code, names)
            found = names["r"]
            data = np.asarray(found)
    except (TypeError, ValueError, OverflowError, IndexError) as error:
        return type(error)
    return isinstance(found, (list, tuple)), data.dtype, data.shape, repr(data.tolist())


@pytest.mark.parametrize(
    "code",
    """
r = [np.nan] * (xp.arange(7) > 3).sum()
r = (xp.arange(7) > 3).sum() * (1, 2)
r = [1]; r *= xp.arange(3).sum()
r = [1, 2] * xp.arange(3.0).sum()
r = [1, 2] * A(3)
r = xp.zeros(7, "i1"); np.copyto(r, 300, where=xp.arange(7) > 3)
r = xp.zeros(7, "i1"); np.putmask(r, xp.arange(7) > 3, 300)
r = xp.zeros(7, "i1"); np.put(r, [1], [300])
r = xp.zeros(7, "i1"); np.place(r, xp.arange(7) > 3, [300])
r = xp.zeros((3, 3), "i1"); np.fill_diagonal(r, 300)
r = np.insert(xp.zeros(7, "i1"), 1, 300)
r = np.max(-xp.arange(1, 8), out=xp.zeros(()), initial=0.5)
r = np.minimum.reduce(xp.arange(1, 8, dtype="i1"), out=xp.zeros((), "f4"), initial=0.5)
r = xp.arange(7) == {1}
r = xp.arange(7) != object()
r = xp.arange(7) / 2 == Fraction(1, 2)
r = xp.arange(3) == deque([0, 5, 2])
a = xp.full((1, 7), 100, "i1"); r = np.linalg.multi_dot([a, a.T, xp.ones((1, 7))])
a = xp.full((2, 7), 100, "i1"); r = np.linalg.multi_dot([a[0], a.T, a, a.T, xp.ones((2, 9))])
r = np.einsum("i,i", A([100, 2], "i1"), A([200, 0], "u1"), out=xp.zeros((), "f2"))
r = np.einsum("i,i,i", *[A([30], t) for t in ("i1", "u1")], A([50], "u1"), out=xp.zeros((), "f2"))
r = np.cumprod(A([complex(np.inf, 1), 2, 3]))[0]
r, _ = both = np.nonzero(xp.ones((3, 3))); r.ravel()[:] = 99
r, _ = both = xp.tril_indices(3); r.ravel()[:] = 99
x = xp.zeros(7); items = iter(x.flat); next(items); x[1] = 5; r = next(items)
r = chosen = np.choose(xp.arange(7)[1], [10, 20]); chosen += 1
r = xp.ix_([0, 1], [])[1]
r = np.union1d(xp.ones(7, "f4"), 2)
r = np.concatenate([xp.ones(7, "f4"), 2.5], axis=None)
r = np.append(xp.ones(7, "f4"), 2.5)
r = s = xp.ones(7).sum().squeeze(); s += 1
r = xp.array(0, ndmin=100)
r = xp.tri(3, -1)
r = xp.random.default_rng(0).permutation(-1)
r = xp.random.default_rng(0).choice(5, 4, replace=False, p=[0.5, 0.5, 0, 0, 0])
r = xp.random.default_rng(0).choice(5, 4, replace=False, p=A([0.5, 0.5, 0, 0, 0]))
r = xp.random.default_rng(0).uniform(-np.inf, 0)
r = np.array(xp.zeros(3)); r[0] = 5
r = np.asarray(xp.zeros(3), "f4"); r[0] = 5
r = np.asarray(xp.ones(3).sum()); r[...] = 5
r = A([-np.inf, 1.0])[0] ** 0.5
r = A([-0.0, 1.0], "f4")[0] ** 0.5
r = A([-np.inf, -0.0, 4.0]) ** 0.5
r = xp.arange(7).any() ** 2
r = xp.triu_indices(4, np.uint8(0))
h = xp.full((4, 5), 256, "f2"); r = np.einsum("ij,ij,ij->", h, h, 1 / h)
r = np.ptp(A([-100, 100], "i1"), out=xp.zeros((), "i8"))
r = np.unwrap(A([-0.0, 1.0]))
r = np.fft.fft(xp.ones(7), 2.5)
r = np.partition(xp.arange(7), [2, 7])
r = np.argpartition(xp.arange(7), 1.5)
r = np.choose(xp.arange(2), [10, 20], mode="nearest")
""".strip().splitlines(),
)
def test_it_does_what_numpy_does(mesh, code):
    assert outcome(code, sk) == outcome(code, np)


def test_same_value_casting_checks_the_values(mesh):
    x = sk.asarray([1.0, 70000.0])
    assert x.astype(np.int32, casting="same_value").tolist() == [1, 70000]
    with pytest.raises(ValueError, match="same_value"):
        x.astype(np.int16, casting="same_value").to_numpy()
