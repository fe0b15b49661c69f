"""Selections reach the source, and no chunk is decoded more often than it must be."""

from time import sleep

import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

import skerry as sk
from skerry.io.formats.publishing import publish_steps
from skerry.system.watchdog import comes_true
from skerry.units import GiB
from tests.support.stores import begun

SHAPE = (720, 96, 128)
SIZE = 4 * 720 * 96 * 128


@pytest.fixture(scope="module")
def archive(tmp_path_factory):
    data = np.random.default_rng(0).random(SHAPE, np.float32)
    data[100:103, 5] = data[:, 0, 0] = np.nan
    time = pd.date_range("2001-01-01", periods=len(data))
    sst = xr.DataArray(data, {"time": time}, ("time", "y", "x"), "sst")
    path = tmp_path_factory.mktemp("passes") / "archive"
    sst.to_zarr(path, encoding={"sst": {"chunks": (10, *SHAPE[1:]), "compressors": None}})
    return path, sst


@pytest.fixture(scope="module", params=[None, SIZE // 6], ids=["ample", "tight"])
def limited(request):
    with sk.Mesh(2, memory_limit=request.param) as mesh:
        yield mesh


EDGES = 1.2  # the chunks at a cut are decoded again for the halo, so that the file is not spilled


def anomaly(sst):
    months = sst.groupby("time.month")
    return {"anomaly": months - months.mean()}


@pytest.mark.parametrize(
    ("analysis", "most"),
    [
        (lambda x: {"mean": x.mean("time"), "most": x.max("time"), "series": x.sum("x")}, 1),
        (lambda x: {"celsius": x - 273.15, "square": x * x}, 1),
        (lambda x: {"monthly": x.resample(time="MS").mean()}, 1),
        (lambda x: {"climatology": x.groupby("time.month").mean()}, 1),
        (lambda x: {"smooth": x.rolling(time=31, center=True).mean()}, EDGES),
        (lambda x: {"most": x.rolling(time=5).max(), "sum": x.rolling(time=5).sum()}, EDGES),
        (lambda x: {"gaps": x.rolling(time=5, min_periods=2).mean()}, EDGES),
        (anomaly, 2),
        (lambda x: {"spread": x.std("time"), "of all": x.var("time", skipna=False)}, 1),
        (lambda x: {"monthly": x.resample(time="MS").std()}, 1),
        (lambda x: {"spread": x.groupby("time.month").var(ddof=1)}, 1),
        (lambda x: {"highest": x.resample(time="MS").max()}, 1),
        (lambda x: {"coarse": x.coarsen(time=7, y=5, x=3, boundary="trim").mean()}, EDGES),
        (lambda x: {"filled": x.where(x < 0.5).ffill("time", limit=6)}, EDGES),
        (lambda x: {"filled": x.where(x < 0.5).bfill("time", limit=2)}, 2),
        (lambda x: {"spread": x.rolling(time=20, min_periods=1).std()}, EDGES),
        (lambda x: {"spread": x.rolling(time=20).var()}, EDGES),
        (lambda x: {"least": x.rolling(time=3, center=True, min_periods=1).min()}, EDGES),
        (lambda x: {"few": x.interp(time=pd.date_range("2000-12-30", "2003", freq="239h"))}, EDGES),
        (lambda x: {"trend": x.polyfit("time", 1).polyfit_coefficients}, 1),
    ],
)
def test_few_passes(limited, archive, tmp_path, analysis, most):
    path, expected = archive
    before, spilled = limited.stats().bytes_read, limited.stats().bytes_spilled
    options = {"chunked_array_type": "skerry", "from_array_kwargs": {"mesh": limited}}
    sst = xr.open_zarr(path, chunks={}, **options).sst
    (result := xr.Dataset(analysis(sst))).to_zarr(tmp_path / "out")
    assert SIZE <= limited.stats().bytes_read - before <= most * SIZE
    assert most == 2 or limited.stats().bytes_spilled - spilled < SIZE / 2
    with xr.set_options(use_bottleneck=False, use_numbagg="filled" in result):
        wanted = xr.Dataset(analysis(expected))
    xr.testing.assert_allclose(xr.open_zarr(tmp_path / "out").compute(), wanted, atol=1e-5)


@pytest.mark.parametrize("axis", [None, 1, (1, 2)])
def test_a_sum_and_a_count_do_not_store_their_file(tmp_path, axis):
    zarr.create_array(tmp_path, shape=(1000, 300, 600), chunks=(8, 300, 600), dtype="f4")
    with sk.Mesh(2, memory_limit=GiB, dry_run=True, sandbox=False) as mesh:
        np.nanmean(sk.open_zarr(tmp_path), axis).persist(copy=False)
        assert mesh.stats().peak_bytes < GiB / 16


@pytest.mark.parametrize(
    ("chunks", "select", "count"),
    [
        ((1, 900, 1800), lambda x: (x - 273.15)[7], 16),
        ((10, 100, 100), lambda x: (x - 273.15)[3:8, 150:350, 20:80], 3),
        ((10, 100, 100), lambda x: sk.sqrt(x * x).mean(axis=0)[:2, :50], 3000),
        ((10, 100, 100), lambda x: sk.concat([x + 1, x - 1], axis=2)[5, :100, 7200:7400], 2),
        ((30_000, 10, 10), lambda x: (x * 2)[:, 15, 25], 1),
    ],
)
def test_a_selection_of_a_formula_decodes_only_its_chunks(tmp_path, chunks, select, count):
    shape = (30_000, 3600, 7200)  # 3 TB
    zarr.create_array(tmp_path, shape=shape, chunks=chunks, dtype="f4", fill_value=3)
    with sk.Mesh(2, memory_limit=GiB // 4) as mesh:
        explained = sk.explain(select, sk.open_zarr(tmp_path), show=False)
        found = select(sk.open_zarr(tmp_path)).to_numpy()
        assert found.size
        stats = mesh.stats()
    assert stats.bytes_read == explained.bytes_read == count * 4 * np.prod(chunks)
    assert stats.bytes_spilled == 0


def test_a_histogram_is_streamed(archive):
    path, sst = archive
    with sk.Mesh(2, memory_limit=SIZE // 4, spill=False) as mesh:
        counts, edges = np.histogram(sk.open_zarr(path, "sst"), 9, (0, 1))
        assert (counts.to_numpy() == np.histogram(sst, edges.to_numpy())[0]).all()
        assert mesh.stats().bytes_read == SIZE


@pytest.mark.parametrize(("groups", "rows"), [("time.dayofyear", 60), ("time.month", 720)])
def test_the_panels_of_a_group_by_decode_each_chunk_once(tmp_path, groups, rows):
    """Shards of unequal lengths went back for chunks. And if a panel was split over only one mesh
    axis, four workers decoded its rows where one would do."""
    shape, time = (740, rows, 1024), pd.date_range("2001", periods=740)
    chunks = (40 if rows < 100 else 1, *shape[1:])
    zarr.create_array(tmp_path, shape=shape, chunks=chunks, dtype="f4", fill_value=2)
    with sk.Mesh((2, 4), memory_limit="20 MiB" if rows < 100 else "200 MiB") as mesh:
        sst = xr.DataArray(sk.open_zarr(tmp_path), {"time": time}, ("time", "y", "x"))
        assert (sst.groupby(groups).mean().data == 2).all()
        assert mesh.stats().bytes_read < 1.05 * sst.nbytes


def test_time_series_chunks_are_streamed(tmp_path):
    data = np.random.default_rng(0).random((2000, 100, 100), np.float32)
    zarr.create_array(tmp_path, data=data, chunks=(2000, 5, 20), compressors=None)
    with sk.Mesh(2, memory_limit=data.nbytes // 4, spill=False) as mesh:
        assert (sk.open_zarr(tmp_path).max(axis=0).to_numpy() == data.max(axis=0)).all()
        assert mesh.stats().bytes_read == data.nbytes


@pytest.mark.filterwarnings("ignore:this store is one folder")
def test_a_saved_array_larger_than_memory_is_streamed(tmp_path):
    with sk.Mesh(2, store=begun(tmp_path), memory_limit="60 MiB", spill=False) as mesh:
        sk.save(sk.arange(600.0)[:, None] + sk.zeros(2**16), "large")
        x = sk.load("large")
        assert float(x.mean()) == 299.5
        assert mesh.stats().bytes_read == x.nbytes
        assert float((x + 1)[400, 7]) == 401
        assert mesh.stats().bytes_read < 1.1 * x.nbytes


def test_explain_shows_passes_and_spill(limited, archive):
    x = sk.open_zarr(archive[0], "sst", device=limited)
    found = sk.explain(lambda x: sk.sort(x, axis=0), x, show=False)
    assert (found.bytes_read, found.passes) == (SIZE, 1)
    assert "read, in 1 pass" in str(found)
    assert ("spilled" in str(found)) == (limited.memory_limit < SIZE)


@pytest.mark.parametrize("shape", [(3,), (2, 2)])
def test_a_selection_passes_collectives_with_the_same_bits(meshes, tmp_path, shape):
    data = np.random.default_rng(0).random((48, 160, 200), np.float32)
    zarr.create_array(tmp_path, data=data, chunks=(4, 10, 20), compressors=None)
    mesh, rng = meshes(shape), np.random.default_rng(1)
    results = [
        lambda x: x.mean(axis=0) * 2 - x.max(axis=0),
        lambda x: x.sum(axis=(0, 2))[:, None] + sk.zeros(9, device=mesh),
        lambda x: x.sum(axis=(0, 2)),
        lambda x: (x + 1).redistribute([sk.Shard(2)] * mesh.ndim).swapaxes(0, 1) - 1,
        lambda x: x.var(axis=0),
    ]
    for number, result in enumerate(results):
        placements = [sk.Shard(0)] * mesh.ndim
        expected = result(sk.open_zarr(tmp_path, device=mesh, placements=placements)).to_numpy()
        for first in rng.integers(10, 140, 2).tolist():
            for key in (first, slice(first, first + 9, 2), slice(first, first - 5, -1)):
                before = mesh.stats().bytes_read
                found = result(sk.open_zarr(tmp_path, device=mesh, placements=placements))[key]
                assert found.to_numpy().tobytes() == expected[key].tobytes()
                if number in (0, 2):
                    assert mesh.stats().bytes_read - before <= data.nbytes // 4


def test_many_groups_move_the_data_once_and_not_their_larger_partials():
    with sk.Mesh(16, dry_run=True, sandbox=False) as mesh:
        x = sk.zeros((7305, 271, 542), dtype="f4", placements=[sk.Shard(0)])
        sst = xr.DataArray(x, {"time": pd.date_range("2000", periods=7305)}, ("time", "y", "x"))
        climatology = sst.groupby("time.dayofyear").mean()
        assert mesh.stats().bytes_moved <= x.nbytes
        assert climatology.shape == (366, 271, 542)


@pytest.mark.filterwarnings("ignore:Consolidated")
@pytest.mark.parametrize("writer", ["to_zarr", "to_netcdf"])
def test_a_mesh_starts_nothing_unasked_while_a_write_is_published(
    archive, tmp_path, monkeypatch, writer
):
    """It would compute again what has just been streamed to the file, and is about to go."""

    def slowly():
        flushes.clear()
        sleep(0.5)  # A mesh counts as idle after a tenth of a second.
        while_publishing.append(len(flushes))
        publish()

    flushes, while_publishing, publish = [], [], publish_steps.begin_publishing
    monkeypatch.setattr(publish_steps, "begin_publishing", slowly)
    with sk.Mesh(2) as mesh:
        flush = mesh._program.flush
        monkeypatch.setattr(mesh._program, "flush", lambda: flushes.append(flush()))
        sst = xr.open_zarr(archive[0], chunked_array_type="skerry").sst.drop_encoding()
        most = sst.rolling(time=3).max()
        getattr(most, writer)(tmp_path / "out")
        assert while_publishing == [0]
        waiting = sk.ones(4) + 1  # noqa: F841
        assert comes_true(lambda: flushes, 60)


@pytest.mark.filterwarnings("ignore:Consolidated")
@pytest.mark.parametrize("writer", ["delayed", "icechunk"])
def test_nor_while_dask_writes_its_variables_of_the_same_dataset(
    archive, tmp_path, monkeypatch, writer
):
    def slowly(block):
        flushes.clear()
        sleep(0.5)
        meanwhile.append(len(flushes))
        return block

    flushes, meanwhile = [], []
    depth = pytest.importorskip("dask.array").ones(4).map_blocks(slowly, meta=np.ones(0))
    with sk.Mesh(2) as mesh:
        flush = mesh._program.flush
        monkeypatch.setattr(mesh._program, "flush", lambda: flushes.append(flush()))
        sst = xr.open_zarr(archive[0], chunked_array_type="skerry").sst.drop_encoding()
        dataset = xr.Dataset({"most": sst.rolling(time=3).max(), "depth": ("z", depth)})
        if writer == "delayed":
            dataset.to_zarr(tmp_path / "out", compute=False).compute()
        else:
            icechunk = pytest.importorskip("icechunk")
            repository = icechunk.Repository.create(
                icechunk.local_filesystem_storage(str(tmp_path))
            )
            sk.compat.enable()
            try:
                icechunks = pytest.importorskip("icechunk.xarray")
                icechunks.to_icechunk(dataset, repository.writable_session("main"))
            finally:
                sk.compat.disable()
    assert meanwhile == [0]
