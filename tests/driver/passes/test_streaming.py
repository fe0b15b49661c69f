"""Analyses of archives that are larger than memory take a pass or two, and spill nothing."""

import contextlib

import numpy as np
import pytest
import xarray as xr
import xgcm
import zarr

import skerry as sk
from skerry.driver.passes import schedule
from skerry.driver.passes.panels import copying
from skerry.driver.program import residency
from skerry.plan.policy import Policy
from skerry.units import GiB, KiB, MiB

OURS = {"chunked_array_type": "skerry", "consolidated": False}
SIXTY_YEARS, OCEAN, TILES = (21900, 4320, 4320), (75, 2700, 3600), (1, 19, 540, 720)


def stored(path, shape, chunks, is_empty=False):
    """Returns the values, which have land, scattered gaps and a missing map."""
    dims = ("time", "depth", "lat", "lon") if len(shape) == 4 else ("time", "lat", "lon")
    coords = {"time": xr.date_range("1999-11-03", periods=shape[0])}
    xr.Dataset(coords=coords).to_zarr(path, consolidated=False)
    options = {"dimension_names": dims, "compressors": None, "fill_value": np.nan}
    array = zarr.create_array(path, name="x", shape=shape, chunks=chunks, dtype="f4", **options)
    if is_empty:
        return None
    values = (rng := np.random.default_rng(0)).standard_normal(shape, "f4")
    values[..., :2, :3] = values[shape[0] // 3] = values[rng.random(shape) < 0.002] = np.nan
    array[...] = values
    return xr.DataArray(values, coords, dims)


def running(x, days=41, **options):
    return x.rolling(time=days, center=True, min_periods=3, **options)


def lanczos(x, days=41):
    lags = np.arange(days) - days // 2
    weights = xr.DataArray(np.sinc(lags / 7).astype("f4"), dims="lag")
    return x.rolling(time=days, center=True).construct("lag").dot(weights)


def anomalies(x):
    return (days := x.groupby("time.dayofyear")) - days.mean()


def eddy_energy(x):
    return ((x - x.mean("time")) ** 2).sum("depth").mean("time")


def lagged(x, lags=(-2, 0, 3), box=slice(3, 9)):
    index = x[:, box, box].mean(["lat", "lon"])
    return xr.concat([xr.corr(x, index.shift(time=lag), "time") for lag in lags], "lag")


def standardised(x):
    smooth = running(x).mean()
    return (smooth - smooth.mean("time")) / smooth.std("time")


WINDOWS = {
    "running mean": lambda x: running(x).mean(),
    "trailing maximum": lambda x: x.rolling(time=50).max(),
    "lanczos": lanczos,
    "two windows": lambda x: running(running(x).mean(), 36).sum(),
    "high pass": lambda x: x - running(x).mean(),
    "every third, backwards": lambda x: running(x).mean()[-5:3:-3],
    "change": lambda x: running(x).mean().diff("time"),
    "rolled": lambda x: running(x).mean().roll(time=17, roll_coords=False),
    "mean spread": lambda x: running(x).std().mean("time"),
    "highest": lambda x: running(x).mean().max("time"),
    "total of all": lambda x: running(x).mean().sum(),
    "monthly": lambda x: running(x).mean().groupby("time.month").mean(),
    "standardised": standardised,
    "series": lambda x: running(x).mean().mean(["lat", "lon"]),
    "short": lambda x: running(x, 15).mean(),
    "short, over the map too": lambda x: x.rolling(time=13, lat=3, min_periods=2).max(),
}
ANOMALIES = {
    "anomalies": anomalies,
    "spread": lambda x: anomalies(x).std("time"),
    "mean size": lambda x: abs(anomalies(x)).mean("time"),
    "series": lambda x: (anomalies(x) ** 2).mean(["lat", "lon"]),
    "lowest": lambda x: anomalies(x).min("time"),
    "hot days": lambda x: (anomalies(x) > 1).sum("time"),
    "monthly": lambda x: abs(anomalies(x)).resample(time="MS").mean(),
    "by season": lambda x: abs(anomalies(x)).groupby("time.season").max(),
}
COLUMNS = {
    "mean": lambda x: x.mean("time"),
    "spread": lambda x: x.std("time"),
    "anomaly": lambda x: x - x.mean("time"),
    "eddy energy": eddy_energy,
    "zonal": lambda x: (x - x.mean("time")).max("lon"),
}


@contextlib.contextmanager
def forced(monkeypatch, way, limit):
    """Has every batch cut into panels as if for this limit, and yields their numbers."""
    counts, divide = [0], copying.divide

    def counted(terms, divisions, policy):
        counts.extend(len(x.panels) for x in divisions)
        return divide(terms, divisions, policy)

    def fit(batch, *_):
        ways = dict.fromkeys(way.split(), True)
        return batch, schedule.schedule(batch._replace(limit=limit, **ways))

    with monkeypatch.context() as patch:
        patch.setattr(copying, "divide", counted)
        patch.setattr(residency, "streamed", fit)
        patch.setattr(residency, "fit", fit)
        schedule.known.clear()
        yield counts


@pytest.fixture(scope="module")
def meshes():
    """Two meshes that take kilobytes for as large as others take gigabytes."""
    thresholds = {"large": 8 * KiB, "last_resort": 8 * KiB, "floor": KiB, "tiny": 256}
    with sk.Mesh(5, memory_limit=GiB) as line, sk.Mesh((2, 3), memory_limit=GiB) as grid:
        for mesh in line, grid:
            mesh._program.policy = Policy(shard_above=256, tile=2048, **thresholds)
        yield line, grid


def opened(path, mesh):
    return xr.open_zarr(path, from_array_kwargs={"mesh": mesh}, **OURS).x


def written(result, path, rows=1):
    chunks = (rows, *result.shape[1:])[: result.ndim]
    sk.to_zarr(result.data, path, chunks=tuple(map(min, chunks, result.shape)))
    return zarr.open_array(path)[...]


def check(analysis, way, shape, chunks, rows, mesh, folder, monkeypatch, share=1):
    values = stored(source := folder / "source", shape, chunks)
    whole = written(analysis(opened(source, mesh)), folder / "whole", rows)
    with forced(monkeypatch, way, int(share * values.nbytes / mesh.size)) as counts:
        in_panels = written(analysis(opened(source, mesh)), folder / "in panels", rows)
    assert in_panels.tobytes() == whole.tobytes()
    np.testing.assert_allclose(in_panels, analysis(values), rtol=2e-4, atol=2e-5)
    assert max(counts) > 1


def in_turn(analyses):
    """Gives each analysis one of the meshes, and chunks that are thin or else lie across cuts."""
    cases = [(x, k % 2, *((1, 1), (4, 3))[k // 2 % 2]) for k, x in enumerate(analyses.values())]
    return pytest.mark.parametrize(("analysis", "mesh", "depth", "rows"), cases, ids=list(analyses))


@in_turn(WINDOWS)
def test_windows_in_stretches_change_no_bit(
    meshes, tmp_path, monkeypatch, analysis, mesh, depth, rows
):
    sizes = (203, 29, 37), (depth, 29, 37), rows
    check(analysis, "in_stretches", *sizes, meshes[mesh], tmp_path, monkeypatch, 2)


@in_turn(ANOMALIES)
def test_anomalies_in_stretches_change_no_bit(
    meshes, tmp_path, monkeypatch, analysis, mesh, depth, rows
):
    sizes = (803, 13, 17), (2 * depth - 1, 13, 17), rows
    check(analysis, "in_stretches", *sizes, meshes[mesh], tmp_path, monkeypatch, 2)


@in_turn(COLUMNS)
def test_columns_in_place_of_a_rules_panels_change_no_bit(
    meshes, tmp_path, monkeypatch, analysis, mesh, depth, rows
):
    sizes = (meshes[mesh].size + 3, 11, 23, 31), (1, 4, 12, 16), 1
    check(analysis, "in_panels", *sizes, meshes[mesh], tmp_path, monkeypatch, 0.5)


def test_parts_of_chunks_change_no_bit(meshes, tmp_path, monkeypatch):
    sizes = (47, 67, 23), (2, 67, 23), 3
    check(lagged, "in_panels across_chunks", *sizes, meshes[1], tmp_path, monkeypatch)


def test_rows_stay_with_the_worker_that_has_their_months(meshes, tmp_path, monkeypatch):
    """Each has only its own months of the climatology, so another would look up the wrong ones."""
    values = stored(tmp_path / "source", (159, 10, 24), (1, 10, 24))

    def smooth(x):
        return running((months := x.groupby("time.month")) - months.mean(), 31).mean()

    with forced(monkeypatch, "in_stretches", values.nbytes // 12):
        got = written(smooth(opened(tmp_path / "source", meshes[1])), tmp_path / "out")
    np.testing.assert_allclose(got, smooth(values), rtol=2e-4, atol=2e-5)


def test_a_group_by_of_several_blocks_keeps_its_bits(meshes, tmp_path, monkeypatch):
    """It joins its blocks pairwise, and only the stretches of one go on from each other."""

    def seasons(x):
        return running(x, 2500).mean().groupby("time.season").sum()

    sizes = (9001, 5, 10), (100, 5, 10), 1
    check(seasons, "in_stretches", *sizes, meshes[0], tmp_path, monkeypatch)


@pytest.mark.parametrize(
    "analysis",
    [lambda x: running(x).mean(), lanczos, lambda x: running(x).std().mean("time")],
    ids=["running mean", "lanczos", "mean spread"],
)
def test_a_window_that_rivals_a_shard_spills_nothing(tmp_path, analysis):
    values = stored(tmp_path / "source", (331, 301, 403), (1, 301, 403))
    with sk.Mesh((2, 3), memory_limit=24 * MiB) as mesh:
        got = written(analysis(opened(tmp_path / "source", mesh)), tmp_path / "out")
        assert mesh.stats().bytes_read < 2.5 * values.nbytes and not mesh.stats().bytes_spilled
    np.testing.assert_allclose(got[..., :9, :], analysis(values[:, :9]), rtol=2e-4, atol=2e-5)


def test_a_small_spill_is_not_worth_planning_thousands_of_instructions(tmp_path, monkeypatch):
    """No panels can make this fit, since the buffers take most of the limit."""
    values, planned = stored(tmp_path / "source", (1183, 84, 66), (7, 84, 66)), []

    def series(x):
        months = x.rolling(time=5, min_periods=1).mean().groupby("time.month")
        return (months - months.mean()).mean(["lat", "lon"])

    def note(name, _, made):
        planned.extend(made.instructions if name == "liveness" else ())

    monkeypatch.setattr(schedule, "observers", [note])
    with sk.Mesh(3, memory_limit=values.nbytes // 2) as mesh:
        got = series(opened(tmp_path / "source", mesh)).values
    np.testing.assert_allclose(got, series(values), rtol=2e-4, atol=2e-5)
    assert 0 < len(planned) < 4000


@pytest.mark.parametrize(
    ("shape", "limit"),
    [((431, 301, 203), 32), ((6003, 61, 53), 28)],
    ids=["large maps in panels", "small maps all at once"],
)
def test_five_lags_take_three_passes(tmp_path, shape, limit):
    """One pass finds the index. It also reads the first panel, if the lags' totals need panels."""
    values = stored(tmp_path / "source", shape, (7, *shape[1:]))

    def found(limit):
        with sk.Mesh(2, memory_limit=limit * MiB) as mesh:
            x = opened(tmp_path / "source", mesh)
            return lagged(x, range(5), slice(3, 50)).values, mesh.stats()

    (got, cost), (whole, _) = found(limit), found(1024)
    assert cost.bytes_read < 3.1 * values.nbytes and not cost.bytes_spilled
    assert got.tobytes() == whole.tobytes()
    np.testing.assert_allclose(got, lagged(values, range(5), slice(3, 50)), rtol=2e-4, atol=2e-5)


def census(x):
    return xr.DataArray(np.histogram(x.data, np.linspace(-3, 3, 12))[0])


@pytest.mark.parametrize(
    "analysis",
    [census, lambda x: x.cumsum("depth").max("lon"), lambda x: x.mean("lon"), lambda x: 2 * x],
    ids=["census", "by columns", "zonal mean", "doubled"],
)
def test_a_state_that_is_larger_than_memory_is_taken_a_row_of_chunks_at_a_time(tmp_path, analysis):
    values = stored(tmp_path / "source", (3, 41, 500, 600), (1, 5, 60, 300))
    with sk.Mesh(1, memory_limit=32 * MiB, spill=False) as mesh:
        result = analysis(opened(tmp_path / "source", mesh))
        sk.to_zarr(result.data, tmp_path / "out", chunks=(1, 5, 60, 300)[: result.ndim])
        assert mesh.stats().bytes_read < 1.2 * values.nbytes
    got = zarr.open_array(tmp_path / "out")[...]
    np.testing.assert_allclose(got, analysis(values), rtol=2e-4, atol=2e-4)


def on_surfaces(x):
    fields = x.assign_coords(depth=np.arange(x.sizes["depth"])).to_dataset(name="x")
    axes = {"Z": {"center": "depth"}}
    grid = xgcm.Grid(fields, coords=axes, padding="extend", autoparse_metadata=False)
    field, density = fields.x, abs(fields.x).cumsum("depth").rename("density")
    if x.chunks:  # as xgcm asks
        field, density = field.chunk(depth=-1), density.chunk(depth=-1)
    return grid.transform(field, "Z", np.array([2.5, 7.0]), target_data=density).sum("lon")


def test_a_vertical_transform_takes_tiles(tmp_path):
    values = stored(tmp_path / "source", (5, 21, 50, 61), (1, 5, 20, 30))
    with sk.Mesh(2) as mesh:
        got = written(on_surfaces(opened(tmp_path / "source", mesh)), tmp_path / "out")
    np.testing.assert_allclose(got, on_surfaces(values), rtol=2e-4, atol=2e-4)


@pytest.mark.parametrize(
    ("analysis", "shape", "chunks", "passes"),
    [
        (lambda x: running(x, 121).mean(), SIXTY_YEARS, (1, *SIXTY_YEARS[1:]), 1.2),
        (lambda x: anomalies(x).std("time"), SIXTY_YEARS, (1, *SIXTY_YEARS[1:]), 2),
        (lambda x: lagged(x, range(7)), (5475, 8640, 8640), (1, 8640, 8640), 3),
        (lambda x: x.mean("time"), (183, *OCEAN), TILES, 1.02),
        (eddy_energy, (900, *OCEAN), TILES, 1.02),
        (lambda x: on_surfaces(x).mean("time"), (900, *OCEAN), TILES, 1.02),
    ],
    ids=["running mean", "spread of anomalies", "lags", "time mean", "eddy energy", "on surfaces"],
)
def test_terabytes_are_planned_without_spill(tmp_path, analysis, shape, chunks, passes):
    stored(tmp_path / "source", shape, chunks, is_empty=True)
    limit = 3 * GiB if shape == SIXTY_YEARS else 7 * GiB
    with sk.Mesh(
        (8, 16), memory_limit=limit, dry_run=True, sandbox=False, past_writes=True
    ) as mesh:
        x = opened(tmp_path / "source", mesh)
        sk.to_zarr(analysis(x).data, tmp_path / "out")
        assert mesh.stats().bytes_read <= passes * x.nbytes and not mesh.stats().bytes_spilled
