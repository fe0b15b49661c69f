"""Programs that need move little of an array, or move it only once."""

from unittest import mock

import numpy as np
import pytest
import xarray as xr

import skerry as sk
from skerry.tools.checking.checker import TIGHT

S = sk.Shard
SHAPE, MESH = (2880, 1440, 720), (4, 6)
BY_TIME, BY_SPACE = (S(0), S(0)), (S(1), S(2))


def stored(shape, where, dtype="f8"):
    x = sk.empty(shape, dtype, placements=where)
    x[(0,) * len(shape)] = 1
    return x.persist()


def by_month(x):
    """Each worker has four days of hours, and so one or two of the 24 months."""
    month = xr.DataArray(np.arange(len(x)) // 100 % 24, dims="time", name="month")
    return xr.DataArray(x, dims=("time", "y", "x")).groupby(month)


def anomalies(x):
    groups = by_month(x)
    return (groups - groups.mean()).data


def rebuilt(x):
    flat = x.reshape(len(x), -1)
    return flat - stored((len(x), 8), (S(1), S(1))) @ stored((8, flat.shape[1]), (S(1), S(1)))


def deviation(x):
    return np.median(abs(x - np.median(x, axis=0)), axis=0)


MAP = 1 / SHAPE[0]
# Where the array lies, and the most that may move in all, as a share of it.
PROGRAMS = {
    "monthly means": (lambda x: by_month(x).mean().data, BY_TIME, 2 * 52 * MAP),
    "anomalies": (anomalies, BY_TIME, 3 * 52 * MAP),
    "standardised": (lambda x: (x - x.mean(0)) / x.std(0), BY_TIME, 4 * 24 * MAP),
    "with keepdims": (lambda x: (x - x.mean(0, keepdims=True)) / x.std(0), BY_TIME, 4 * 24 * MAP),
    "gradient": (lambda x: np.gradient(x, axis=0), BY_TIME, 2 * 24 * MAP),
    "from the east": (lambda x: np.nancumsum(x[..., ::-1], 2)[..., ::-1] * 2, BY_SPACE, 0.03),
    "flat roll": (lambda x: np.roll(x, 1) - x, BY_SPACE, 0.01),
    "three quantiles": (lambda x: [np.quantile(x, q, 0) for q in (0.1, 0.5, 0.9)], BY_TIME, 1),
    "median deviation": (deviation, BY_TIME, 1.02),
    "fft2": (lambda x: np.fft.fft2(x.reshape(-1, 720)), (S(2), S(2)), 2),
    "fftn and back": (lambda x: np.fft.ifftn(np.fft.fftn(x)), BY_TIME, 4),
    "unrelated sides": (lambda x: x.reshape(2880, 1080, 960) + 1, BY_SPACE, 1),
    "low rank": (rebuilt, BY_TIME, 8 * 24 * MAP),
    "widened": (lambda x: x.astype(complex).redistribute(BY_SPACE), BY_TIME, 1),
    "table": (lambda x: stored((10**7,), BY_TIME)[x.astype(int)], BY_TIME, 0.1),
}


@pytest.mark.parametrize("name", PROGRAMS)
def test_little_moves(name):
    program, where, share = PROGRAMS[name]
    with sk.Mesh(MESH, dry_run=True, sandbox=False) as mesh:
        x = stored(SHAPE, where)
        before = mesh.stats().bytes_moved
        results = program(x)
        assert results is not None and mesh.stats().bytes_moved - before <= share * x.nbytes


def low_rank(xp, x):
    product = x[:, :3] @ x[:3]
    return product if xp is np else product.redistribute((S(1), S(1)))


REWRITTEN = {
    "from the end": lambda xp, x: xp.cumsum(xp.sqrt(x[::-1]), 0)[::-1] + 1,
    "quantiles": lambda xp, x: xp.quantile(x, 0.1, 0) - xp.quantile(x, 0.8, 0),
    "deviation": lambda xp, x: deviation(x),
    "standardised": lambda xp, x: (x - x.mean(0)) / x.std(0),
    "low rank": low_rank,
}


@pytest.mark.parametrize("name", REWRITTEN)
@pytest.mark.parametrize("where", [BY_TIME, (S(1), S(0))], ids=["rows", "blocks"])
def test_the_passes_change_no_bit(mesh, name, where):
    data, found = np.random.default_rng(0).random((205, 131)), []
    for fuse in (True, False):
        policy = TIGHT._replace(tile=256, floor=512)
        with mock.patch.multiple(mesh._program, policy=policy, fuse=fuse):
            x = sk.asarray(data, placements=where)
            before = mesh.stats().bytes_moved
            result = REWRITTEN[name](sk, x).to_numpy()
            found.append((result.tobytes(), mesh.stats().bytes_moved - before))
    np.testing.assert_allclose(result, REWRITTEN[name](np, data), atol=1e-12)
    (bits, moved), (plain_bits, plainly_moved) = found
    assert bits == plain_bits and moved < plainly_moved


def test_each_worker_fetches_only_the_rows_that_it_repeats(mesh):
    rng, codes = np.random.default_rng(0), np.arange(300) // 37 % 8
    data, table = rng.random((300, 60)), rng.random((8, 60))
    with mock.patch.object(mesh._program, "policy", TIGHT._replace(large=4096)):
        x, rows = sk.asarray(data, placements=BY_TIME), sk.asarray(table, placements=(S(1), S(1)))
        before = mesh.stats().bytes_moved
        rest = x - rows[codes]
        np.testing.assert_array_equal(rest[40:260:7].to_numpy(), (data - table[codes])[40:260:7])
        np.testing.assert_array_equal(rest.to_numpy(), data - table[codes])
        assert mesh.stats().bytes_moved - before < 2 * table.nbytes
