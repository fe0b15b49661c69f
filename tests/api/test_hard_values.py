"""Values that NumPy gets right, and that another order or precision of work once got wrong."""

import gc

import numpy as np
import pytest

import skerry as sk
from skerry import Shard
from skerry.api.grouping import reduce_groups
from skerry.ops.grouping import GroupReduce
from skerry.plan.kernel import ShapeDtype
from tests.support.arrays import assert_matches

ROWS = (Shard(0), Shard(0))


@pytest.mark.parametrize("dtype", ["f4", "f8", "c8", "c16"])
def test_a_zero_absorbs_branches_that_overflow(mesh, dtype):
    data = np.random.default_rng(0).uniform(2, 9, (6000, 3)).astype(dtype)
    data[0] = 0
    x, codes = sk.asarray(data, placements=ROWS), np.arange(6000) // 6000
    results = x.prod(0), x.prod(), np.nanprod(x, 0), np.multiply.reduce(x), x.cumprod(0)
    more = x[1:].prod(0, initial=0), reduce_groups(x.T, codes, 1, "prod")
    windows = np.lib.stride_tricks.sliding_window_view(x, 3000, 0).prod(-1)[0]
    scattered = x[0] * 0
    np.multiply.at(scattered, sk.arange(17_997) % 3, x[1:].ravel())
    for result in (*results, *more, windows, scattered, np.multiply.reduceat(x, [0])):
        assert result.dtype == dtype and not result.to_numpy().any()


@pytest.mark.parametrize("dtype", ["f8", "c16"])
def test_a_product_is_right_if_only_its_branches_are_out_of_range(mesh, dtype):
    data = np.array([1e-300, 1, 1e200, -1e200, 1e200, 1, 1e-250, 1e-250], dtype)
    x = sk.asarray(data, placements=ROWS)
    np.testing.assert_allclose(x.prod().to_numpy(), data.prod(), rtol=1e-14)
    np.testing.assert_allclose(x.cumprod().to_numpy(), data.cumprod(), rtol=1e-14)


def test_products_keep_numpys_exact_and_special_values(mesh):
    inf, nan = np.inf, np.nan
    columns = [1, 2, 3, 7], [0, inf, 1, 1], [-0.0, 2, 3, 1], [nan, 0, 1, 1], [-inf, 2, 2, 2]
    data = np.array([*columns, [1e200, 1e200, -1, 1], [1e-200, 1e-200, -1, 1]]).T
    x = sk.asarray(data, placements=ROWS)
    with np.errstate(all="ignore"):
        for got, want in (x.prod(0), data.prod(0)), (x.cumprod(0), data.cumprod(0)):
            np.testing.assert_array_equal(got := got.to_numpy(), want)
            assert (np.signbit(got) == np.signbit(want))[want == want].all()


@pytest.mark.parametrize("dtype", ["f4", "c8"])
@pytest.mark.parametrize("turned", [False, True])
def test_a_long_matrix_of_singles_has_numpys_singular_values(mesh, dtype, turned):
    data = np.c_[np.ones(20_000), np.eye(12)[np.arange(20_000) % 12]].astype(dtype)
    data = data.T if turned else data
    x, (u, s, vh) = sk.asarray(data), np.linalg.svd(sk.asarray(data), full_matrices=False)
    assert (u.dtype, s.dtype, vh.dtype) == (dtype, "f4", dtype)
    assert float(s[-1]) < 1e-10 and float(np.linalg.svdvals(x)[-1]) < 1e-10
    assert int(np.linalg.matrix_rank(x, tol=1e-8)) == 12
    np.testing.assert_allclose(((u * s) @ vh).to_numpy(), data, atol=1e-4)
    r = np.linalg.qr(x.T if turned else x, "r")
    assert r.dtype == dtype and float(abs(r[-1, -1])) < 1e-10
    wide = x if turned else x.T
    q, r = np.linalg.qr(wide * (1j if dtype == "c8" else 1))
    assert q.dtype == r.dtype == dtype and float(abs(r[-1]).max()) < 1e-10
    assert float(abs(q @ r - wide * (1j if dtype == "c8" else 1)).max()) < 1e-5


@pytest.mark.parametrize("dtype", ["f4", "f8"])
def test_pinv_of_a_long_matrix_tells_rounding_from_a_small_column(mesh, dtype):
    dummies = np.c_[np.ones(20_000), np.eye(12)[np.arange(20_000) % 12]].astype(dtype)
    found = np.linalg.pinv(sk.asarray(dummies)).to_numpy()
    np.testing.assert_allclose(found, np.linalg.pinv(dummies, 1e-10), atol=1e-7)
    scaled = (np.random.default_rng(0).normal(size=(40_000, 2)) * [1, 5e-15]).astype(dtype)
    assert abs(float((np.linalg.pinv(sk.asarray(scaled)) @ scaled)[1, 1]) - 1) < 1e-3


def test_a_complex_product_by_group_has_the_same_bits_in_a_tile_of_any_width():
    z, codes = np.exp(1j * np.random.default_rng(0).normal(size=(40, 1200))), np.arange(40) % 2
    wide, narrow = (
        GroupReduce("prod", 0, 1, 2)([x, codes], [ShapeDtype((2, x.shape[1]), x.dtype)])[0]
        for x in (z, z[:, :300].copy())
    )
    assert np.array_equal(wide[:, :300], narrow)


@pytest.mark.parametrize("columns", [1, 300])
@pytest.mark.parametrize("weighted", [False, True])
def test_a_fit_over_years_is_as_accurate_as_numpys(mesh, columns, weighted):
    u, rng = np.linspace(-1, 1, 360), np.random.default_rng(0)
    years, y = 2005 + 15 * u, 101_325 + rng.normal(0, 20, (360, columns))
    w = rng.uniform(1, 2, 360) if weighted else None
    exact = np.vander(u, 5) @ np.polyfit(u, y, 4, w=w)
    fitted = np.polyfit(sk.asarray(years), sk.asarray(y), 4, w=w).to_numpy()
    assert abs(np.vander(years, 5) @ fitted - exact).max() < 1e-3


@pytest.mark.parametrize(
    ("expression", "dtype"),
    [("np.fmax(x, y)", "f8"), ("np.fmin(x, y)", "f4"), ("x.cumsum(0)", "f4"), ("x * y + x", "c8")],
)
def test_the_signs_of_nans_do_not_depend_on_the_tiles(mesh, monkeypatch, expression, dtype):
    parts = np.random.default_rng(1).choice([np.nan, -np.nan, np.inf, -np.inf, 1], (4, 46, 70))
    data, bits = parts[:2].astype(dtype), set()
    if data.dtype.kind == "c":
        data.imag = parts[2:]
    for tile in 7, 100, 2**16:
        monkeypatch.setattr(mesh._program, "policy", mesh._program.policy._replace(tile=tile))
        x, y = (sk.asarray(own, placements=(Shard(0), Shard(1))) for own in data)
        bits.add((+eval(expression, {"np": np, "x": x, "y": y})).to_numpy().tobytes())
    assert len(bits) == 1


@pytest.mark.parametrize("dtype", ["c8", "c16"])
def test_the_nans_of_a_complex_square_do_not_depend_on_the_selection(mesh, dtype):
    parts = np.random.default_rng(0).choice([np.nan, -np.nan, np.inf, 1], (60, 2 * 703))
    x = sk.asarray(parts.view(complex).astype(dtype))
    whole = (x**2).to_numpy()
    for key in np.s_[3:41, 5:50], np.s_[::3, ::-2], np.s_[:, 7:8], np.s_[7, 8]:
        assert (x[key] ** 2).to_numpy().tobytes() == whole[key].tobytes()


def test_one_singular_matrix_raises_at_the_call(mesh):
    singular, calls = sk.ones((3, 3)), np.linalg
    sides = sk.ones(3), sk.ones((3, 100_000)), sk.ones((50_000, 3, 1))
    for call in (
        lambda: calls.inv(singular),
        lambda: calls.matrix_power(singular, -1),
        lambda: calls.cholesky(-sk.stack([sk.eye(3)] * 20)),
        *(lambda b=b: calls.solve(singular, b) for b in sides),
    ):
        with pytest.raises(np.linalg.LinAlgError):
            call()


@pytest.mark.parametrize("subscripts", ["ij,kl->i", "ij,jk,kl->il", "ij,ij,kl->", "ij,kj,lj->l"])
def test_einsum_has_numpys_infinities_and_nans(mesh, subscripts):
    rng = np.random.default_rng(0)
    for signs in [1, 2], [1, 2, -0.5], [1, 2, 2, 2, 0]:
        data = [rng.choice(np.array(signs, float), (3, 3)) for _ in subscripts.split(",")]
        data[-1][0, 0] = np.inf
        got = np.einsum(subscripts, *map(sk.asarray, data)).to_numpy()
        np.testing.assert_array_equal(got, np.einsum(subscripts, *data))


def test_sparse_weights_skip_nan_however_they_are_contracted(mesh):
    sparse, rng = pytest.importorskip("sparse"), np.random.default_rng(0)
    maps, area, dense = rng.random((3, 7, 8)), rng.random(8), rng.random((3, 8, 8))
    dense[:, :2] = 0
    gappy = np.where(np.arange(8) < 2, np.nan, maps)
    for subscripts, pick in {
        "dti,dij->dtj": lambda x, w: (x, w),
        "...ti,...ij->...tj": lambda x, w: (x[:1], w),
        "...ti,...ij->...jt": lambda x, w: (x, w[:1]),
        "dti,i,dij->dtj": lambda x, w: (x, area, w),
        "dti,ij->dti": lambda x, w: (x, w[0]),
        "dti,ii->dt": lambda x, w: (x, w[0]),
        "t,ij->tj": lambda x, w: (x[0, :, 3], w[0]),
    }.items():
        got = sk.einsum(subscripts, *pick(sk.asarray(gappy), sparse.COO.from_numpy(dense)))
        np.testing.assert_allclose(got.to_numpy(), np.einsum(subscripts, *pick(maps, dense)))


@pytest.mark.parametrize("write", ["whole", "part", "view", "partial"])
def test_a_views_layout_does_not_show_whether_its_base_was_collected(mesh, write):
    def layout(collect):
        cycle = [sk.ones((601, 600), placements=ROWS)]
        if write == "partial":
            cycle = [sk.ones((6, 601, 600), placements=ROWS).sum(0)]
        cycle.append(cycle)
        view, new = cycle[0][1:], sk.ones((600, 600), placements=(Shard(1), Shard(1)))
        del cycle
        if collect:
            gc.collect()
        if write == "part":
            view[1:] = new[1:]
        else:
            np.multiply(new, 2, out=view.T if write == "view" else view)
        return view._get().layout

    gc.disable()
    try:
        assert layout(True) == layout(False)
    finally:
        gc.enable()


def test_a_views_layout_does_not_show_whether_it_was_read_while_its_base_lay_elsewhere(
    mesh, tmp_path
):
    pytest.importorskip("zarr").create_array(tmp_path, data=np.ones((400, 240)), chunks=(10, 10))

    def layout(read):
        x = sk.open_zarr(tmp_path)
        view = x[:130]
        for new in sk.ones(x.shape, placements=(Shard(1), Shard(1))), sk.open_zarr(tmp_path):
            np.negative(new, out=x)
            if read:
                view.to_numpy()
        return view._get().layout

    assert layout(True) == layout(False)


@pytest.mark.parametrize("write", ["x[0] = 1", "x *= 2", "x[...] = other.T"])
@pytest.mark.parametrize("is_turned", [True, False])
def test_a_products_bits_do_not_show_whether_a_base_was_collected(mesh, is_turned, write):
    data = np.random.default_rng(0).normal(size=(2, 70, 140)).view(complex)

    def bits(is_collected):
        base, other = map(sk.asarray, data)
        x = base.T if is_turned else base[::-1]
        if is_collected:
            del base
        exec(write, {"x": x, "other": other})
        return (x @ data[1, :, :1]).to_numpy().tobytes()

    assert bits(True) == bits(False)


def test_a_large_group_of_singles_keeps_a_tiny_spread(mesh):
    data = np.float32(288) + np.spacing(np.float32(288)) * (np.arange(40_000) % 4).astype("f4")
    spread = reduce_groups(sk.asarray(data), np.zeros(40_000, int), 1, "std")
    np.testing.assert_allclose(spread.to_numpy(), data.astype(float).std(), rtol=0.05)


def test_a_long_series_of_large_maps_keeps_a_tiny_spread(meshes):
    series = (np.spacing(np.float32(511)) * (np.arange(99) % 3 - 1) + 511).astype("f4")
    maps = np.broadcast_to(series[:, None], (99, 2**18 + 1))
    spread = sk.asarray(maps, device=meshes((2,)), placements=[Shard(0)]).std(0)
    np.testing.assert_allclose(spread.to_numpy(), series.std(dtype="f8"), rtol=0.05)


@pytest.mark.parametrize("dtype", ["f8", "c8"])
def test_a_matrix_with_an_infinity_does_not_hang_its_worker(mesh, dtype):
    data = np.random.default_rng(0).normal(size=(6, 4, 4)).astype(dtype)
    data[0, 0, 0] = np.inf
    inverses = np.linalg.pinv(sk.asarray(data)).to_numpy()
    assert np.isnan(inverses[0]).all()
    np.testing.assert_allclose(inverses[1:], np.linalg.pinv(data[1:]), rtol=1e-3)


@pytest.mark.parametrize("rcond", [1, 2])
def test_a_cut_off_that_would_leave_nothing_is_lapacks(mesh, rcond):
    t = np.arange(20.0)
    fitted = np.polyfit(sk.asarray(t), 2 * t + 1, 1, rcond=rcond)
    np.testing.assert_allclose(fitted.to_numpy(), np.polyfit(t, 2 * t + 1, 1, rcond=rcond))


@pytest.mark.parametrize(
    "call",
    ["np.gradient(x, m)", "t + masked", "t * m", "sk.asarray(masked)", "np.stack([t, masked])"],
)
def test_a_mask_is_not_dropped(mesh, call):
    x, m = sk.arange(4), np.ma.masked_equal([0, 1, -999, 4], -999)
    names = {"x": x, "m": m, "t": x.astype("m8[s]"), "masked": m.astype("m8[s]")}
    with pytest.raises(TypeError, match="mask would be lost"):
        eval(call, names | {"np": np, "sk": sk})


def test_the_covariance_of_a_long_complex_fit_is_numpys(mesh):
    t, y = np.random.default_rng(0).normal(size=(2, 20_000))
    expected = np.polyfit(t * (1 + 2j), y, 1, cov=True)[1]
    found = np.polyfit(sk.asarray(t * (1 + 2j)), y, 1, cov=True)[1]
    np.testing.assert_allclose(found.to_numpy(), expected, atol=1e-12)


def test_a_scalar_that_does_not_fit_leaves_the_array_as_it_was(mesh):
    counts, large = sk.zeros(4, np.int16), sk.ones(70_000, int).sum()
    with pytest.raises(ValueError, match="NaN"):
        counts[0] = sk.full(3, np.nan).mean()
    with pytest.raises(OverflowError):
        counts.fill(large)
    with pytest.raises(OverflowError, match="does not fit int16"):
        np.maximum.at(counts, [0, 0], sk.asarray([40_000, 5]))
    counts[1] = large // 10
    np.maximum.at(counts, [0, 0], sk.asarray([-40_000, 5]))
    assert counts.tolist() == [5, 7000, 0, 0]
    np.add(large, 0, out=counts)  # which NumPy does cast
    assert counts.tolist() == [70_000 - 2**16] * 4


@pytest.mark.parametrize(
    "statement",
    [
        "counts.flat[0] = large",
        "counts[np.array(1)] = large",
        "in_memory[:] = large",
        "in_memory[1:, ...] = large",
        "counts.max(initial=large)",
        "counts.max(initial=np.int64(70_000))",
        "xp.asarray([large, large], dtype=np.int16)",
    ],
)
def test_a_scalar_that_does_not_fit_raises_wherever_numpy_stores_it(mesh, statement):
    for xp in np, sk:
        counts, large = xp.zeros(4, np.int16), xp.ones(70_000, int).sum()
        names = {"np": np, "xp": xp, "counts": counts, "in_memory": np.zeros(4, np.int16)}
        with pytest.raises((OverflowError, ValueError)):
            exec(statement, names | {"large": large})
        assert np.asarray(large, np.int16) == 70_000 - 2**16  # which NumPy does cast


@pytest.mark.parametrize("equal_nan", [True, False])
def test_complex_nans_are_numpys(mesh, equal_nan):
    nan = np.nan
    z = np.array([complex(nan, 5), 2 - 1j, complex(3, nan), 1j, complex(nan, 2), complex(1, nan)])
    wanted = np.unique(z, True, True, True, equal_nan=equal_nan)
    for got, want in zip(np.unique(sk.asarray(z), True, True, True, equal_nan=equal_nan), wanted):
        np.testing.assert_array_equal(
            got.to_numpy().view(want.real.dtype), want.view(want.real.dtype)
        )
    long = np.r_[z, np.arange(600_000.0)]
    assert complex(np.median(sk.asarray(long))).imag == np.median(long).imag == 5


def test_explain_goes_on_past_every_call_that_waits(mesh):
    def work(a):
        counts = sk.zeros(3, np.int16)
        counts[0] = (a > 0).sum()
        np.maximum.at(counts, [0, 0], sk.arange(2))
        factor = np.linalg.solve(np.linalg.cholesky(a), np.linalg.inv(a))
        return counts, np.einsum("ij,jk,kl->il", a, factor, a)

    assert sk.explain(work, sk.eye(3)).peak_bytes


def test_where_rounds_a_huge_integer_once(mesh):
    huge, ones = 2**60 + 2**36 + 1, np.ones((2000, 2000), "f4")
    x = sk.asarray(ones)
    assert float((np.where(x < 0, x + 1, huge) + 0).max()) == np.where(ones < 0, ones, huge).max()


def test_correlated_draws_are_the_same_on_every_mesh():
    cov, draws = np.cov(np.random.default_rng(0).normal(size=(300, 900))), []
    for shape in (1,), (2, 2):
        with sk.Mesh(shape):
            draws.append(sk.random.default_rng(1).multivariate_normal(cov[0], cov, 290).to_numpy())
    assert np.array_equal(*draws)


def test_extreme_parameters_give_the_exact_distributions(mesh):
    special, rng, count = pytest.importorskip("scipy.special"), sk.random.default_rng(0), 400_000
    noise = 5 * 0.5 / count**0.5
    betas, zipfs = rng.beta(1e-3, 5, count), rng.zipf(1.05, count)
    for edge in 1e-320, 1e-100, 1e-3:
        exact = special.betainc(1e-3, 5, max(edge, 1e-300)) * min(1, edge / 1e-300) ** 1e-3
        assert abs(float((betas <= edge).mean()) - exact) < noise
    mass = lambda most: special.zeta(1.05) - special.zeta(1.05, most + 1.0)  # noqa: E731
    for edge in 1, 10**4, 10**12, 10**17:
        assert abs(float((zipfs <= edge).mean()) - mass(edge) / mass(2**63)) < noise
    assert abs(float(rng.beta(1e-310, 3e-310, count).mean()) - 0.25) < noise
    shares = rng.dirichlet([1e-310, 0, 3e-310], count).mean(0).to_numpy()
    np.testing.assert_allclose(shares, [0.25, 0, 0.75], atol=noise)


@pytest.mark.parametrize("shape", [(2, 3), (60, 40), (900, 4)])
def test_a_cumulative_sum_keeps_the_sign_of_zero(mesh, shape):
    for dtype in ("f8", "c8"):
        zeros = -np.zeros(shape, dtype)
        x = sk.asarray(zeros, placements=(sk.Shard(0), sk.Shard(0)))
        for initial in (False, True):
            got, want = (np.cumulative_sum(y, axis=0, include_initial=initial) for y in (x, zeros))
            assert got.to_numpy().tobytes() == want.tobytes()


@pytest.mark.parametrize("line", [[-0.0], [-0.0, -0.0], [-1, -0.0, 1], [-5e-324, 0.0]])
def test_a_median_of_zero_has_the_sign_of_numpys(mesh, line):
    for data, axis in ((np.array(line), None), (np.array([line] * 7), 1)):
        for median in (np.median, np.nanmedian):
            got = median(sk.asarray(data), axis).to_numpy()
            assert got.tobytes() == median(data, axis).tobytes()


def test_sets_of_signed_and_unsigned_integers_are_compared_exactly(mesh):
    """NumPy rounds them to floats first, so here it is no reference."""
    big = 2**60
    x = sk.asarray(np.array([-1, 5, big, big + 1, 2 * big, 4 * big + 1], "i8"))
    y = sk.asarray(np.array([5, 2 * big, 4 * big + 2, 2**64 - 1], "u8"))
    both, one = [5, 2 * big], [-1, big, big + 1, 4 * big + 1, 4 * big + 2, 2**64 - 1]
    for pair in ((x, y), (y, x)):
        assert_matches(sk.intersect1d(*pair), np.array(both, "f8"), exact=True)
        assert_matches(sk.setxor1d(*pair), np.array(one, "f8"), exact=True)


def test_integers_that_round_alike_are_not_found_among_other_floats(mesh):
    x = sk.asarray(2**60 + np.arange(40))
    assert not sk.isin(x, np.arange(30.0)).any()
    assert sk.isin(x, np.append(np.arange(30.0), 2.0**60)).all()


def test_long_runs_of_singles_do_not_drift(mesh):
    x, codes = sk.full(2_000_000, 0.1, np.float32), np.zeros(2_000_000, int)
    codes[::10] = np.arange(200_000)
    assert abs(float(np.add.reduceat(x, [0])[0]) / 200_000 - 1) < 1e-6
    assert abs(float(reduce_groups(x, codes, 200_000, "sum")[0]) / 180_000.1 - 1) < 1e-6
    assert reduce_groups(sk.arange(4) // 3, np.arange(4) // 2, 2, "any").tolist() == [False, True]


@pytest.mark.parametrize("function", [np.fmax, np.fmin])
def test_the_greater_of_two_zeros_is_the_same_wherever_it_lies(mesh, function):
    x = sk.asarray(np.random.default_rng(0).choice([0.0, -0.0], (301, 703)))
    alone, whole = function(x, -0.0)[5:12, 3:10].copy().to_numpy(), function(x, -0.0).to_numpy()
    np.testing.assert_array_equal(np.signbit(alone), np.signbit(whole[5:12, 3:10]))


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("shape", [(90_000,), (6, 30_000)])
def test_half_precision_is_sorted_though_numpys_vector_sort_is_wrong(mesh, shape, seed):
    """With AVX-512, NumPy 2.4.6 leaves such lines out of order. In singles it is right."""
    rng = np.random.default_rng(seed)
    singles = np.where(rng.random(shape) < 0.5, -np.inf, rng.normal(size=shape)).astype("f2")
    x, singles = sk.asarray(singles), singles.astype("f4")
    shares, bins = np.linspace(0, 1, 1001), np.linspace(-4, 4, 9)
    for function in (
        np.sort,
        lambda a: np.concatenate(np.unique(a, return_counts=True)),
        lambda a: np.quantile(a, shares, -1, method="lower"),
        lambda a: np.histogram(a, bins)[0],
        lambda a: np.isin(a, np.asarray(a[..., ::2])),
    ):
        np.testing.assert_array_equal(function(x).to_numpy(), function(singles))
