"""NumPy's own functions, with NumPy's own arguments, give the same on a mesh as off it."""

import contextlib
import inspect
import re
import warnings

import numpy as np
import pytest
from numpy.lib.stride_tricks import sliding_window_view

import skerry as sk
from skerry.api.protocols import counterpart
from skerry.driver import hooks
from tests.support.arrays import assert_matches

_rng = np.random.default_rng(7)
DATA = {
    "x": _rng.normal(size=(7, 5)),
    "t": _rng.normal(size=(4, 7, 5)),
    "v": _rng.normal(size=5),
    "s": _rng.normal(size=(3, 4, 4)) + 4 * np.eye(4),
    "i": _rng.integers(-9, 9, (7, 5)),
    "z": _rng.normal(size=(7, 5)) + 1j * _rng.normal(size=(7, 5)),
    "h": np.where(_rng.random((7, 5)) < 0.3, np.nan, _rng.normal(size=(7, 5))).astype("f4"),
}
DATA["h"][2] = np.nan

LINES = """
np.amax(x, 1, None, True), np.amin(a=x, axis=0), np.sum(i, 0, "i4", None, True, 3, i > 0)
np.around(x, 1), np.clip(x, a_min=0, a_max=None), np.clip(x, -1, v), np.fix(x), np.sinc(x)
np.mean(x, where=x > 0), np.std(x, 0, "f8", None, 1), np.var(z, 1), np.all(i, 0, where=i > 0)
np.nanmean(h, 1), np.nanmax(h, 1), np.nanstd(h, 1, ddof=1), np.nanvar(i), np.nansum(h, 1, "f8")
np.nanargmin(h, 0), np.nancumprod(h), np.nanmin(i, (0, 1), keepdims=True), np.nanmean(z, 0)
np.nanargmax(h, 1)
np.max(x, where=x > 0)
np.average(i, returned=True), np.average(t, (2, 1), abs(x.T)), np.ptp(i, 0)
np.average(x, 1, [1, -1, 0, 0, 0])
np.cov(x, x, bias=True), np.cov(v), np.cov(z, rowvar=False), np.corrcoef(v, v**2), np.corrcoef(z)
np.cov(x, fweights=[1, 2, 3, 1, 1], aweights=abs(v)), np.cov(x[:2], i[:2], False, True)
np.diff(i > 0), np.diff(x, 3, 0, append=0), np.trapezoid(x, dx=0.5, axis=0), np.trapezoid(t, x)
np.gradient(i), np.gradient(h, 0.5, axis=1, edge_order=2), np.gradient(x, np.cumsum(v), axis=1)
np.gradient(x[:1])
np.convolve(v, x[:, 0]), np.convolve(v[:2], v, "valid"), np.polyval([1, 2, 3], i), np.polyval(v, x)
np.pad(i, 2, constant_values=((1, 2), (3, 4))), np.pad(x, (0, 9), "reflect", reflect_type="odd")
np.pad(i, 3, "maximum", stat_length=2), np.pad(i, (1, 2), "linear_ramp", end_values=(5, -3))
np.pad(x[:1], 12, "symmetric"), np.pad(x[:1], 2, "reflect"), np.pad(x, 0), np.pad(i, 1, "mean")
np.pad(x, -1)
t[(i > 0)[:0, 0]], t[(t > 0)[:, :0, 0]], t[:, np.zeros((0, 5), bool)], t[:0][t[:0] > 0]
np.polyfit(v, x.T, 2), np.polyfit(np.arange(7), i[:, 0], 1, w=x[:, 0]), np.vander(v, 3, True)
np.unravel_index(np.argmax(t), t.shape), np.ravel_multi_index((abs(i), 2), (10, 3))
np.unravel_index(i, (3, 3))[0]
np.choose(i % 3, [x, v, 0]), np.choose(i, [1, 2.5], mode="clip"), np.extract(i > 0, x)
np.choose(i, [1, 2])
np.delete(x, 2, 0), np.delete(x, [0, -1, 0], 1), np.delete(i, np.s_[::3]), np.delete(x, [], 0)
np.delete(x, (), 0), np.delete(x, (0, 2), 1), np.delete(x, np.nonzero(x[0] > 0), 1)
np.insert(x, 2, v, 0), np.insert(i, [5, 0, 0], [1.5, 2, 3], 1), np.insert(x, -1, [7, 8])
np.union1d(i, [40]), np.intersect1d(i, i * 2), np.setdiff1d(i, i * 2), np.setxor1d(i, i * 2)
np.linalg.cond(s), np.linalg.cond(s, 1), np.linalg.multi_dot([v, x.T, i, t[0].T])
np.correlate(z[0], z[:, 1], "same"), np.correlate(x[:, 0], v[:4], "same"), np.unwrap(x * 9, axis=0)
np.einsum("...ij,jk", t, x.T), np.einsum("bii->b", s), np.einsum(x, [0, 1], v, [1], [0])
np.einsum("i,j->ji", v, v), np.einsum("ij,ij,ij", i, x, z), np.einsum("Ba", x)
np.einsum(",i", 2, v), np.matmul(x, v, out=x[:, 0] + 0), np.linalg.svd(x, compute_uv=False)
np.einsum("ij,ij", x, x.T)
np.dot(t, x.T), np.dot(v, 2), np.inner(x, v), np.outer(x, v), np.vdot(z, z.T), np.kron(x, v)
np.cross(x[:, :3], v[:3]), np.tensordot(t, x), np.matvec(x, v), np.vecmat(z[0], x.T), x.dot(v)
np.trace(t, 1, 2, 1), np.diagonal(i, 9), np.diag(v, 2), np.diag(x, -1), np.tril(x, k=-1)
np.vstack([x, v]), np.hstack((v, 1)), np.dstack([x, x]), np.column_stack([x.T, v]), np.append(x, v)
np.concatenate([x, np.ones((1, 5))], 0), np.stack([x, i], axis=-1), np.atleast_3d(v, x, v[0])
np.split(x, [2, 9]), np.array_split(x, 3, 1), np.vsplit(t, 2), np.hsplit(v, 5), np.dsplit(t, [1])
np.split(x, 2)
np.rot90(t, 3, (1, 2)), np.rot90(x), np.fliplr(x), np.flipud(x), np.roll(x, 2, 0), np.flip(m=x)
np.reshape(x, -1, order="C"), np.transpose(t, (1, 0, 2)), np.moveaxis(t, 0, -1), np.ravel(x)
np.expand_dims(x, (0, 2)), np.squeeze(x[:1]), np.broadcast_to(v, (2, 5)), np.broadcast_arrays(x, v)
np.zeros_like(x, "i2"), np.full_like(a=i, fill_value=2.5), np.copy(x), np.meshgrid(v, x[:, 0])
np.where(x > 0, i, 0.5), np.where(i > 3), np.select([i > 3, i < -3], [x, 1], -1), np.angle(z, True)
np.nan_to_num(h, nan=2), np.isclose(x, x + 1e-7), np.isneginf(x / 0), np.isreal(z), np.real(z)
np.sort(x, 0, kind="stable"), np.argsort(i, kind="stable"), np.count_nonzero(i, 0), np.argmax(x)
np.add.reduce(x), np.fmax.reduce(h, 1), np.subtract.reduce(i), np.logaddexp.accumulate(x, 1)
np.subtract.outer(v, x), np.modf(x), np.add(i, 1, dtype="f4"), np.divide(x, i, x * 0, where=i != 0)
np.add(x, 0.5, out=i + 0, casting="unsafe"), np.sum(x, 0, out=v * 0)
np.add(x, 0.5, out=i + 0)
np.subtract.reduce(x, (0, 1))
sliding_window_view(x, 3, 0) @ v[:3], np.nanvar(sliding_window_view(h, (2, 2)), (-1, -2), ddof=1)
sliding_window_view(i, 5, 1)[::2].copy(), np.any(sliding_window_view(i, 2, 0), (1, 2))
sliding_window_view(x, 8, 0)
np.apply_along_axis(np.percentile, 1, t, [10, 50]), np.apply_along_axis(np.ptp, 0, i)
x.flatten(), x.swapaxes(0, 1), z.conjugate(), t.trace(), s.diagonal(0, 1, 2)
np.linalg.norm(t), np.linalg.norm(x, -2), np.linalg.norm(i, 3, 0, True), np.linalg.matrix_norm(t)
np.linalg.pinv(t), np.linalg.matrix_power(s / 4, -3), np.linalg.matrix_rank(x[:, [0, 0, 1]])
np.linalg.lstsq(x, t[0]), np.linalg.lstsq(x[:, [0, 0]], x[:, 1])[:3]
np.linalg.inv(s * 0)
np.fft.rfft2(t), np.fft.irfftn(z, axes=(0, 1)), np.fft.hfft(z, 6, 0)
np.sum(v[0], 0), np.max(v[0, ...], -1, keepdims=True), np.argmin(v[0, ...], 0), np.any(v[0], 0)
np.mean(v[0, ...], 0)
np.var(z, 0, "f8"), np.std(z, dtype="f4"), np.zeros_like(x, shape=3), np.full_like(i, 2, shape=())
np.nanvar(z + 2j, 0, "f8"), np.nanstd(z + h, 0, "f4"), np.isnan(np.var(x, 0, "c16", ddof=7).imag)
np.add.reduceat(x, [1, 1, 4, 6]), np.maximum.reduceat(h, [0, 2], 1), np.add.reduceat(i > 0, [3], -1)
np.add.reduceat(x, [7])
np.unique(i[:, :2] // 6, True, True, True, 0), np.unique(t > 9, axis=2), np.unique(i[:0], axis=0)
np.unique(h[[0, 2, 0, 2]], axis=0), np.unique(i[:, :0], return_counts=True, axis=0)
[np.histogram(y, b) for y in (t, i, i * 0) for b in ("auto", "fd", "scott", "rice", "sqrt")]
np.histogram(x, "sturges", (0, 1)), np.histogram_bin_edges(x, "auto", (8, 9))
np.linspace(v, 2, 4), np.linspace(i, x, 3, False), np.linspace(x.min(), 1), np.linspace(h, 1, 1)
np.linspace(v * 0, i[0], 7, dtype=int), np.diff(x, 6, 0), np.diff(i > 0, 2), np.diff(v, 7)
np.reshape(t, (5, -1), order="F"), x.ravel("F"), x.T.flatten("F"), x.sum(0, out=v * 0), t.flat[-9]
np.rollaxis(t, 2), np.rollaxis(t, 0, 3), np.block([[x, i], [v, v]]), np.block([v, 1]), x.T.flat[::4]
np.resize(x, (9, 9)), np.resize(v, 2), np.resize(v[:1], 3), np.ediff1d(x, 1, [2]), np.ediff1d(i)
i.flat == 3, i.flat != 3
np.piecewise(x, [x < 0, x > 1], [abs, lambda a: a * a, 7]), np.logspace(0, x.max(), 4, base=2)
np.stack([x, i], dtype="f4"), np.concatenate([i], dtype=float), i.astype("i2", casting="same_kind")
np.concatenate([x, x], dtype=int)
np.nanmean(h, 0, where=i > 0), np.nanstd(h, 1, where=v > 0), np.nansum(h, where=i > 0, initial=2)
np.nanmax(h, 1, initial=np.nan, where=i > 0), np.nanmin(h, 1, initial=0), np.nanvar(i, where=i > 0)
np.nanmin(i, 0, initial=3, where=i > 0), np.nanmax(h[:0], 0, initial=1), np.std(x, 0, mean=v[None])
np.nanmax(h, where=i > 0)
np.quantile(t, [[0.1, 0.5]], (2, 1), method="inverted_cdf", weights=abs(x.T), keepdims=True), x
np.percentile(i, 50, method="inverted_cdf", weights=i * 0 + 0.1), x
np.nanquantile(h, [0.5, 1], 0, method="inverted_cdf", weights=abs(x)), x
np.quantile(x, 0.5, weights=abs(x))
np.quantile(x, 0.5, 1, method="inverted_cdf", weights=v * 0 - 1)
np.polyfit(x[:, 0], i, 2, cov=True), np.polyfit(v, v**3, 1, w=x[0], cov="unscaled")
np.nan_to_num(h, nan=np.nanmean(h)), np.nan_to_num(h, nan=v), np.max(x, 0, initial=v.max())
np.polyder(v, 2), np.polyder(i[0], 0)
np.geomspace(abs(x).min(), 9, 3)
np.polyfit(v, x.T, 2, full=True, w=x[0])[:4], np.polyfit(v, v, 4, full=True)[1]
x.view("i8"), (x > 0).view("u1"), h.T.view("u4")[1:], x.view(), np.diagflat(x[:2], 1), np.i0(x)
np.intersect1d(i, i * 2, return_indices=True), np.real_if_close(x + 0j), np.real_if_close(z)
x[np.triu_indices_from(x, 1)], np.tril_indices_from(x, -1), np.diag_indices_from(s[0])
np.meshgrid(v, x[0], sparse=True), np.apply_over_axes(np.sum, t, [0, -1]), np.bitwise_count(i)
np.fft.fftshift(x), np.fft.ifftn(h[:1])
np.isposinf(x / (i > 0)), np.iscomplex(z * (i > 0)), np.fft.ifftshift(x), np.fft.ifftshift(t, 1)
np.linalg.det(s), np.linalg.slogdet(s), np.linalg.eigvalsh(s), np.sort(abs(np.linalg.eigvals(s)))
np.linalg.diagonal(t, offset=1), np.linalg.trace(s), np.linalg.outer(v, x[0])
np.partition(x, 2, 0)[2], np.take_along_axis(x, np.argpartition(x, 2, 0), 0)[2]
np.unique_inverse(i)
""".strip().splitlines()
DEPEND_ON_DATA = (
    r"lstsq|gradient|apply_along|where\(i|extract|:0|delete|1d|polyfit|piecewise|unique|histogram"
    r"|linspace\(x.min|indices_from|geomspace"
)


def evaluated(line, data):
    with warnings.catch_warnings(action="ignore"):
        return eval(line, {"np": np, "sliding_window_view": sliding_window_view, **data})


@pytest.mark.parametrize("line", LINES)
def test_matches_numpy(mesh, line):
    arrays = {name: sk.asarray(x) for name, x in DATA.items()}
    try:
        want = evaluated(line, DATA)
    except Exception as error:
        kind = TypeError if isinstance(error, TypeError) else type(error)
        with pytest.raises(kind):
            evaluated(line, arrays).to_numpy()
    else:
        assert_matches(evaluated(line, arrays), want)


@pytest.mark.parametrize(
    "line",
    [
        "xp.array([x, i]), xp.array(v, 'f4', ndmin=3), xp.ascontiguousarray(x.T), xp.tri(4, 6, -1)",
        "xp.r_[0, h[0], 1], xp.r_[v, 2:5, 0:1:3j], xp.r_[x, i], xp.c_[v, x.T], xp.c_[t, t]",
        "xp.mgrid[:3, 1:2:0.25], xp.mgrid[0:1:4j], xp.ogrid[:2, :3], xp.indices((2, 3), 'f4')",
        "xp.indices((2, 3), sparse=True), xp.fromfunction(lambda a, b: a - 2 * b, (3, 4))",
        "xp.moveaxis(x, source=0, destination=1), xp.linspace(0, 1, 3, False), xp.eye(3, M=4)",
        "xp.sum(x, 0, out=v * 0), xp.tile(v, reps=2), xp.fft.rfftfreq(n=8)",
        "xp.maximum.accumulate(x), xp.divide(x, i, out=x * 0, where=i != 0)",
        "x.repeat(repeats=2), x.std(0, None, None, 1), x.astype(dtype='f4', order='F')",
        "xp.hanning(7), xp.kaiser(5, 2), xp.geomspace(1, abs(x).max(), 4), xp.triu_indices(4, 1)",
    ],
)
def test_what_numpy_cannot_pass_on_is_in_our_namespace(mesh, line):
    arrays = {name: sk.asarray(x) for name, x in DATA.items()}
    assert_matches(evaluated(line, {"xp": sk, **arrays}), evaluated(line, {"xp": np, **DATA}))


def test_a_call_in_numpys_form_is_explained_once(mesh):
    x = sk.asarray(DATA["x"])
    plain, numpys = (sk.explain(f, x, show=False) for f in (sk.sum, lambda x: x.sum(out=None)))
    assert str(plain).split(":")[0] == str(numpys).split(":")[0]
    assert not numpys.refused


def test_writes_through_attributes_and_views_of_bits(mesh):
    found = []
    for place in (sk.asarray, np.array):
        x, z, i = (place(DATA[name]) for name in "xzi")
        bits = x[1:].view("i8")
        bits[::2] &= 2**63 - 1
        x[-1] = 3
        z.real, z.imag, i.flat = x, 2, [1, 2, 3]
        z.imag *= 3
        x.conj()[0] = 4
        i.partition(2)
        found.append((x, bits, z, i[:, 2], place([x.item(8), x.item(2, 1), x.item((0, 4))])))
    assert_matches(*found, exact=True)


def flattened(found):
    return [y for x in found for y in flattened(x)] if isinstance(found, (tuple, list)) else [found]


ORDERS = {
    "C": lambda x: x,
    "Fortran": lambda x: x.T.copy().T,
    "last two swapped": lambda x: x.mT.copy().mT if x.ndim > 1 else x,
}


@pytest.mark.long
@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("line", [line for line in LINES if "), " in line])
def test_a_reshaped_result_is_a_view_only_if_numpys_is(mesh, line, order):
    def results(xp):
        data = {name: ORDERS[order](xp.asarray(x, copy=True)) for name, x in DATA.items()}
        return flattened(evaluated(line, data))

    for got, want in zip(results(sk), results(np), strict=True):
        if got.ndim > 1 and got.size > 1:
            flat = got.reshape(-1)
            with contextlib.suppress(ValueError):  # it is read-only, or that cannot be told
                flat[...], got[...] = 0, 1
                assert bool(flat[0]) == np.shares_memory(want, want.reshape(-1))


@pytest.mark.filterwarnings("ignore::skerry.UpperBoundWarning")
def test_a_dry_run_moves_what_a_real_one_does(mesh):
    lines = [line for line in LINES if "), " in line and not re.search(DEPEND_ON_DATA, line)]
    counts = []
    with sk.Mesh((2, 3), shard_above=0, dry_run=True, sandbox=False) as dry:
        for own in (dry, mesh):
            with own.as_default():
                arrays = {name: sk.asarray(x) for name, x in DATA.items()}
                counts.append([])
                for line in lines:
                    before, found = own.stats().bytes_moved, flattened(evaluated(line, arrays))
                    counts[-1].append(
                        (line, own.stats().bytes_moved - before, [x._spec for x in found])
                    )
    assert counts[0] == counts[1]


def shared_functions():
    for theirs, ours in ((np, sk), (np.linalg, sk.linalg), (np.fft, sk.fft)):
        for name in ours.__all__:
            if hasattr(function := getattr(theirs, name, None), "_implementation"):
                yield function, getattr(ours, name)


def test_every_shared_name_has_numpys_defaults():
    """An argument that the caller leaves out takes our default, so that must be NumPy's."""
    different = set()
    for theirs, ours in shared_functions():
        counterpart(theirs)
        own = inspect.signature(ours).parameters
        for name, parameter in inspect.signature(theirs).parameters.items():
            unset = parameter.default in (np._NoValue, parameter.empty)
            if (
                name in own
                and not unset
                and own[name].default not in (parameter.default, parameter.empty)
            ):
                different.add((theirs.__name__, name))
    # Our sorts are always stable, and for cross, None and -1 mean the same.
    assert different == {("sort", "stable"), ("argsort", "stable"), ("cross", "axis")}


def test_a_small_result_can_be_written_into_a_numpy_array(mesh):
    found = []
    for place in (sk.asarray, np.array):
        x, i, h = (place(DATA[name]) for name in "xih")
        total = np.ones(10)
        view = total[::2]
        view += x.max(0)
        np.add.at(total, abs(i), 1)
        np.nan_to_num(h, copy=False)
        np.multiply(h[0], 2, out=total[5:], where=i[0] > 0)
        found.append(total)
    assert found[0].tolist() == found[1].tolist()
    with sk.Mesh(2, dry_run=True, sandbox=False), pytest.raises(sk.PlanError, match="limit"):
        np.negative(sk.ones(2**24), out=np.empty(2**24))


def test_plain_answers(mesh):
    x = sk.asarray(DATA["h"])
    assert (np.shape(x), np.ndim(x), np.size(x, 1), np.iscomplexobj(x)) == ((7, 5), 2, 5, False)
    assert np.array_equal(x, DATA["h"], equal_nan=True) is True
    assert np.array_equal(x, x) is np.array_equal(x, x[1:]) is np.allclose(x, x) is False
    assert np.result_type(x, 1.0) == np.float32
    np.copyto(x, 7, where=np.isnan(x))
    assert 7 in x
    i, own = sk.asarray(DATA["i"]), DATA["i"].copy()
    for y in (i, own):
        np.putmask(y, y > 4, [1, 2, 3])
        np.fill_diagonal(y, 50)
        np.place(y, y < -2, [20, 21, 22])
        np.put(y.T, [3, -1, 3, 9], [30, 31, 32])
        y.put([99, -40], 40, mode="clip")
        y.T.flat[::8], y.flat[[1, -2]] = [60, 61], 62
        y.sort(0)
    assert_matches(i, own)
    assert sk.Mesh(np.array([2, 3]), dry_run=True).shape == (2, 3)
    assert_matches(i.compress([0, 1, 1], 1), own.compress([0, 1, 1], 1))
    assert x.tolist() == np.nan_to_num(DATA["h"], nan=7).tolist()


def test_functions_that_no_array_dispatches(mesh):
    for line in (
        "xp.identity(4, 'i2'), xp.fft.fftfreq(7, d=2), xp.fft.fftfreq(6), xp.fft.rfftfreq(7, d=2)",
        "xp.from_dlpack(x), xp.asarray(x).to_device(xp.asarray(x).device)",
        "xp.asarray(np.from_dlpack(xp.asarray(x))), xp.asarray(list(xp.asarray(x[:2]).T.flat))",
    ):
        assert_matches(*(evaluated(line, {"xp": xp, **DATA}) for xp in (sk, np)))
    for line in (
        "xp.can_cast(xp.asarray(i).dtype, xp.float32), xp.iinfo(xp.int8).min, xp.isrealobj(z)",
        "round(xp.asarray(x).max(), 2), round(xp.asarray(x).min())",
    ):
        assert evaluated(line, {"xp": sk, **DATA}) == evaluated(line, {"xp": np, **DATA})


@pytest.mark.parametrize(
    "line",
    [
        "np.packbits(x > 0)",
        "x.view('f4')",
        "np.linalg.tensorinv(x)",
        "np.emath.sqrt(x)",
        "np.reshape(x.T + 1, -1, order='A')",
        "np.add.reduceat(x, [2, 0])",
        "np.sum(x, 0, out=np.ma.empty(5))",
    ],
)
def test_what_we_lack_raises_and_never_gathers(mesh, line, monkeypatch):
    x = sk.asarray(DATA["x"])
    monkeypatch.delattr(sk.Array, "to_numpy")
    with pytest.raises(TypeError, match="mesh"):
        evaluated(line, {"x": x})


@pytest.mark.parametrize(
    "view",
    [
        "w[:, 1:]",
        "w[2:, ::-2, 1:-1]",
        "w[::2, 3]",
        "w[::-1, None, :, ::-1]",
        "w[1:].swapaxes(0, 1)[1:, 2:, :]",
    ],
)
def test_views_of_windows_are_reduced_from_their_source(mesh, view):
    data, used = np.random.default_rng(0).normal(size=(40, 7)), []
    data[5, 3] = np.nan
    ours, theirs = (
        eval(view, {"w": sliding_window_view(x + 1, 9, 0)}) for x in (sk.asarray(data), data)
    )
    with hooks.setting(hooks.on_plan, lambda plan, _: used.extend(d.rule for d in plan.decisions)):
        for function in (np.mean, np.nanmean, np.var, np.nanmax):
            assert_matches(function(ours, -1), function(theirs, -1))
        assert_matches(ours.sum((0, -1), keepdims=True), theirs.sum((0, -1), keepdims=True))
        assert_matches(np.nansum(ours.T, 0), np.nansum(theirs.T, 0))
    assert used.count("window_reduction") == 6 and "window_view" not in used
    assert_matches(ours, theirs, exact=True)


@pytest.mark.parametrize("coefficients", [[1, -3, 2], [1.0, 2, 3, 4], [0, 1j, 1, 0], [0.0, 0], [5]])
def test_roots_are_numpys_and_in_their_order(mesh, coefficients):
    found = np.roots(sk.asarray(coefficients))
    np.testing.assert_array_equal(found.to_numpy(), np.roots(coefficients), strict=True)
