"""The filters of `skerry.scipy.ndimage` give SciPy's bits."""

import numpy as np
import pytest
from scipy import ndimage

import skerry as sk
from skerry.scipy import ndimage as our_ndimage
from tests.scipy.comparing import On, compare, field, ours, same, theirs

MODES = "reflect", "constant", "nearest", "mirror", "wrap"
SPLITS = (sk.Shard(0), sk.Shard(1)), (sk.Shard(1), sk.Shard(1)), (sk.Shard(2), sk.Shard(0))
FOOTPRINT = field(4, 5) > 0.4
WINDOW = {"footprint": FOOTPRINT, "origin": (1, -2), "axes": (0, 1)}
BOX = {"size": (9, 2), "origin": (-1, 0), "axes": (1, 0)}
RANKED = """black_tophat grey_closing grey_dilation grey_erosion grey_opening maximum_filter
    median_filter minimum_filter morphological_gradient morphological_laplace white_tophat"""
CALLS = [
    *((name, (), options) for name in RANKED.split() for options in (WINDOW, BOX)),
    ("convolve", (field(4, 5),), {"origin": (-2, 1), "axes": (0, 2)}),
    ("convolve1d", (field(6),), {"axis": 1, "origin": 2}),
    ("correlate", (field(3, 2, 4),), {}),
    ("correlate", (field(6, 3),), {"origin": (0, 1), "axes": (2, 0)}),
    ("correlate1d", (field(41),), {"axis": 0, "origin": -20}),
    ("gaussian_filter", ((1, 7, 0),), {"order": (1, 0, 0)}),
    ("gaussian_filter", (2,), {"radius": (1, None), "truncate": 2, "axes": (2, 1)}),
    ("gaussian_filter1d", (1.3, 1, 2), {}),
    ("gaussian_gradient_magnitude", (0.7,), {"truncate": 6}),
    ("gaussian_laplace", (0.7,), {"axes": (0, 1)}),
    ("generic_filter", (np.ptp, 3), {"axes": (1,)}),
    ("grey_dilation", (), {"structure": field(2, 3, 1) * 9}),
    ("laplace", (), {}),
    ("maximum_filter1d", (4, 1), {"origin": 1}),
    ("minimum_filter1d", (5, 0), {}),
    ("percentile_filter", (30, 3), {}),
    ("prewitt", (0,), {}),
    ("rank_filter", (2,), WINDOW),
    ("sobel", (), {"output": np.float32}),
    ("uniform_filter", ((3, 1, 4),), {"origin": (1, 0, -1)}),
    ("uniform_filter1d", (4, 1), {}),
]


@pytest.mark.parametrize(("name", "args", "kwargs"), CALLS, ids=[x[0] for x in CALLS])
def test_every_mode(mesh, name, args, kwargs):
    for k, mode in enumerate(MODES):
        x = On(field(13, 17, 2, dtype=("f8", "f4", "i2")[k % 3]), SPLITS[k % 3])
        compare(f"ndimage.{name}", x, *args, mode=mode, cval=3, exact=True, **kwargs)


@pytest.mark.parametrize("name", ["gaussian_filter", "gaussian_laplace", "uniform_filter"])
def test_gaps_and_a_mode_for_each_axis(mesh, name):
    x = field(20, 21, 6)
    x[3, 4, 1] = np.nan
    size = 3 if name == "uniform_filter" else 0.6
    compare(f"ndimage.{name}", On(x), size, mode=("mirror", "wrap", "constant"), exact=True)


LAND = np.where(field(31, 29, seed=1) > 0.85, np.nan, field(31, 29))
RUNNING = [
    *((name, LAND, (), {"size": (4, 5), "origin": (-1, 1)}) for name in RANKED.split()),
    ("grey_closing", LAND, (), {"footprint": np.ones((2, 5)), "axes": (1, 0), "output": "f4"}),
    ("maximum_filter1d", LAND, (5, 0), {}),
    ("median_filter", LAND.ravel(), (9,), {}),
    ("percentile_filter", LAND, (95, (3, 4)), {"axes": (1, 0), "origin": (1, 0)}),
    ("rank_filter", LAND[:, None], (0, (3, 4)), {"axes": (2, 0), "origin": (1, 0)}),
]


@pytest.mark.parametrize(("name", "x", "args", "kwargs"), RUNNING, ids=[x[0] for x in RUNNING])
def test_running_extremes_and_ranks_remember_land(mesh, name, x, args, kwargs):
    for mode in "reflect", "wrap":
        compare(f"ndimage.{name}", On(x), *args, mode=mode, exact=True, **kwargs)


@pytest.mark.parametrize("border", [0, 1])
@pytest.mark.parametrize("name", ["closing", "dilation", "erosion", "opening"])
def test_binary_morphology(mesh, name, border):
    x = On(field(21, 23) > (0.9 if name in ("closing", "dilation") else 0.17), SPLITS[0])
    mask, name = On(field(21, 23, seed=1) > 0.3), f"ndimage.binary_{name}"
    compare(name, x, iterations=2, border_value=border)
    compare(name, x, FOOTPRINT, 2, mask=mask, origin=(1, -1), border_value=border)
    compare(name, x, [1, 1], 30, axes=(1,), border_value=border)


def test_others(mesh):
    x = On(field(13, 17))
    compare("ndimage.gaussian_laplace", x, (0.5, 3), mode="wrap", axes=(1, 0), exact=True)
    for _ in range(3):  # SciPy's default way would corrupt the heap.
        given = "ndimage.binary_erosion", On(field(18, 3, 3) > 0.2), np.ones((5, 7, 7)), 3
        same(ours(*given, border_value=1), theirs(*given, border_value=1, brute_force=True))
    compare("ndimage.binary_hit_or_miss", On(x.values > 0.6), [[1, 0]], origin1=(0, -1))
    compare("ndimage.spline_filter", x, 2, exact=True)
    compare("ndimage.vectorized_filter", x, np.nanmax, size=(3, 4), mode="wrap")
    compare("ndimage.median_filter", On(field(50)), 7, exact=True)
    compare("ndimage.gaussian_filter", On(x.values * (1 + 2j)), 1, exact=True)


def test_the_ranks_of_a_series_in_another_dtype(mesh):
    found = ours("ndimage.median_filter", On(x := field(50)), 5, output="f4")
    same(found, ndimage.median_filter(x, 5).astype("f4"), exact=True)


def test_an_output_is_filled(mesh):
    x = sk.asarray(values := field(13, 17))
    assert our_ndimage.gaussian_filter(x, 2, output=x) is x
    assert (x.to_numpy() == ndimage.gaussian_filter(values, 2)).all()
    with pytest.raises(RuntimeError, match="output shape"):
        our_ndimage.laplace(x, sk.zeros(3))


def test_bad_arguments_raise_scipys_errors_at_the_call(mesh):
    x = On(field(13, 17))
    with pytest.raises(RuntimeError, match="mode not supported"):
        ours("ndimage.gaussian_filter", x, 1, mode="periodic")
    with pytest.raises(ValueError, match="origin"):
        ours("ndimage.maximum_filter", x, 3, origin=2)
    with pytest.raises(RuntimeError, match="length equal to input rank"):
        ours("ndimage.gaussian_filter", x, (1, 1, 1))


def test_many_tiles_and_a_selection():
    """The filter joins a stage, and only the part that is asked for is computed."""
    x = field(3, 500, 700)
    right = ndimage.gaussian_filter(2 * x, (0, 2, 3), mode=("nearest", "mirror", "wrap"))
    with sk.Mesh((2, 2)):
        for key in ..., (1, slice(0, 9), slice(690, None)), (slice(None), slice(3, None, 50)):
            on_mesh = 2 * sk.asarray(x, placements=(sk.Shard(1), sk.Shard(2)))
            smooth = our_ndimage.gaussian_filter(
                on_mesh, (0, 2, 3), mode=("nearest", "mirror", "wrap")
            )[key]
            assert ((smooth + 1).to_numpy() == right[key] + 1).all()
