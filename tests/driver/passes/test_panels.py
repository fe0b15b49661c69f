"""Batches that are done a few columns of their files' chunks at a time."""

import shutil

import numpy as np
import pytest
import xarray as xr
import zarr

import skerry as sk
from skerry.api.grouping import reduce_groups
from skerry.units import GiB, MiB
from tests.driver.passes.support import archive

SHAPE, CHUNKS = (360, 151, 205), (15, 60, 70)
MONTHS = np.arange(SHAPE[0]) // 5 % 12


def spread(x):
    return [x.std(axis=0)]


def regression(x):
    """The index needs no panel, and is computed once for them all."""
    index = x[:, :50, :60].mean(axis=(1, 2))
    anomalies = x - x.mean(axis=0)
    return [(anomalies * (index - index.mean())[:, None, None]).mean(axis=0), index]


def by_month(x):
    last = x.transpose(1, 2, 0)
    return [reduce_groups(last, MONTHS, 12, statistic) for statistic in ("nanmean", "nanstd")]


def coupled(x):
    """The second pass needs every panel of the first."""
    return [(abs(x - x.mean(axis=0).max())).max(axis=0)]


def shifted(x):
    """A panel of this needs a column of the next."""
    return [(np.roll(x, 1, 2) - x).std(axis=0)]


@pytest.fixture(scope="module")
def path(tmp_path_factory):
    path = tmp_path_factory.mktemp("panels") / "archive"
    values = np.random.default_rng(0).standard_normal(SHAPE, "f4")
    zarr.create_array(path, data=values, chunks=CHUNKS, compressors=None)
    return path


def run(analysis, path, **options):
    with sk.Mesh(2, **options) as mesh:
        results = analysis(sk.open_zarr(path, placements=(sk.Shard(0),)))
        mesh._program.compute([x._get() for x in results])
        return [x.to_numpy() for x in results], mesh.stats()


@pytest.mark.parametrize(
    ("analysis", "passes"),
    [(spread, 1), (regression, 1.15), (by_month, 1), (coupled, 2), (shifted, 2)],
)
def test_panels_spare_a_pass_and_change_no_bit(path, analysis, passes):
    want, plain = run(analysis, path, fuse=False)
    got, stats = run(analysis, path, memory_limit=16 * MiB, spill=False)
    for x, y in zip(got, want, strict=True):
        np.testing.assert_array_equal(x, y)
    assert stats.bytes_read <= passes * plain.bytes_read


def test_totals_that_are_larger_than_the_limit_need_no_spill(tmp_path):
    with sk.Mesh((4, 4), memory_limit=4 * GiB, spill=False, dry_run=True, sandbox=False) as mesh:
        x = archive(tmp_path, (3652, 3600, 7200), (5, 1200, 2400)).transpose(1, 2, 0)
        reduce_groups(x, np.arange(3652) // 7 % 52, 52, "max").persist()
        assert mesh.stats().bytes_read < 1.01 * x.nbytes


def running_anomaly(path):
    x = sk.open_zarr(path, placements=(sk.Shard(0),))
    return np.cumsum(x - x.mean(axis=0), axis=0)


@pytest.mark.parametrize(
    ("chunks", "is_in_panels"), [(CHUNKS, True), ((20, 30, 35), True), ((15, 50, 70), False)]
)
def test_a_result_is_written_panel_by_panel_if_no_chunk_lies_in_two(
    path, tmp_path, chunks, is_in_panels
):
    with sk.Mesh(2, fuse=False):
        want = running_anomaly(path).to_numpy()
    with sk.Mesh(2, memory_limit=16 * MiB) as mesh:
        sk.to_zarr(running_anomaly(path), tmp_path / "out", chunks=chunks)
        assert (not mesh.stats().bytes_spilled) == is_in_panels
    np.testing.assert_array_equal(zarr.open_array(tmp_path / "out")[:], want)


@pytest.mark.parametrize("chunk", ["c/23/0/0", "c/0/1/1", "c/5/2/2"])
def test_an_error_in_any_panel_fails_the_whole_write(path, tmp_path, chunk):
    source = shutil.copytree(path, tmp_path / "source")
    (source / chunk).write_bytes(b"too short")
    with sk.Mesh(2, memory_limit=16 * MiB, spill=False):
        with pytest.raises(sk.StoreError):
            sk.to_zarr(running_anomaly(source), tmp_path / "out", chunks=CHUNKS)
        assert not (tmp_path / "out/zarr.json").exists()
        sk.to_zarr(running_anomaly(path), tmp_path / "again", chunks=CHUNKS)


def test_a_netcdf_file_is_written_by_one_step(tmp_path):
    """A second would take the first one's changes for another program's."""
    values = np.random.default_rng(0).integers(0, 9, (24, 512, 4096), "i1").astype("f8")
    zarr.create_array(tmp_path / "source", data=values, chunks=(1, 128, 4096), compressors=None)
    with sk.Mesh(2, memory_limit=64 * MiB) as mesh:
        x = sk.open_zarr(tmp_path / "source", placements=(sk.Shard(0),))
        totals = xr.Dataset({"v": (("t", "y", "x"), np.cumsum(x - x.max(axis=0), axis=0))})
        totals.to_netcdf(tmp_path / "out.nc")
        assert mesh.stats().bytes_read <= 2 * x.nbytes
    with xr.open_dataset(tmp_path / "out.nc") as written:
        np.testing.assert_array_equal(written.v, np.cumsum(values - values.max(axis=0), axis=0))


@pytest.mark.parametrize(("shape", "rows"), [((2,), 1), ((3,), 7), ((2, 2), 4)])
def test_an_anomaly_of_whole_maps_is_written_stretch_by_stretch(tmp_path, shape, rows):
    """The climatology is too large to give to every worker, so it is sent once for each day."""
    values = np.random.default_rng(0).standard_normal((1201, 130, 203), "f4")
    zarr.create_array(tmp_path / "in", data=values, chunks=(1, 130, 203), compressors=None)
    days = np.arange(len(values)) % 150

    def anomaly():
        x = sk.open_zarr(tmp_path / "in")
        usual = sk.asarray(values[:150]).redistribute([sk.Shard(2)] * len(shape))
        return x - usual[days].redistribute(x.placements)

    with sk.Mesh(shape, memory_limit=28 * MiB) as mesh:
        sk.to_zarr(anomaly(), tmp_path / "out", chunks=(rows, 130, 203))
        assert mesh.stats().bytes_read < 1.05 * values.nbytes and not mesh.stats().bytes_spilled
    np.testing.assert_array_equal(zarr.open_array(tmp_path / "out")[:], values - values[days])
