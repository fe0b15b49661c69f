"""Joint histograms along some dimensions, as in a census of water masses."""

import numpy as np
import xarray as xr
import zarr
from xhistogram.xarray import histogram

import skerry as sk
from tests.compat.support import check, examples, field

EDGES = [np.linspace(-2, 2, 9), np.array([-1, 0, 0.25, 3])]


def fields(on):
    """Some values are missing, and some lie on the outermost edges."""
    made = (field(k, time=12, depth=3, lat=6, lon=8).rename(f"v{k}") for k in range(3))
    return [on(x.where(x < 2.5).round(1), time=1, lon=4) for x in made]


def census(on):
    heat, salt, volume = fields(on)
    volume = abs(volume.fillna(0))
    ways = [["depth", "lat", "lon"], ["time"], ["lon", "time"], None]
    return [histogram(heat, salt, bins=EDGES, weights=volume, dim=dim) for dim in ways]


def plain(on):
    heat, *_ = fields(on)
    return [
        histogram(heat, bins=EDGES[:1], dim=["lat"], block_size=5),
        histogram(heat, bins=EDGES[:1], dim=["lat", "lon"], density=True),
        histogram(heat, bins=EDGES[:1], weights=np.cos(np.deg2rad(heat.lat))),
    ]


@examples({"census": census, "plain": plain})
def test_it_matches_numpy(example, downloads):
    check(example, downloads, most=9)


def test_sixty_years_of_days_are_counted_where_they_are_read(tmp_path):
    shape = 21_900, 50, 360, 720
    zarr.create_array(tmp_path / "heat", shape=shape, chunks=(1, 50, 180, 180), dtype="f4")
    with sk.Mesh((16, 32), dry_run=True, sandbox=False, memory_limit="7 GiB"):
        heat = xr.DataArray(sk.open_zarr(tmp_path / "heat"), dims=[*"tzyx"], name="heat")
        heat = heat.chunk(t=1, chunked_array_type="skerry")

        def job():
            histogram(heat, bins=EDGES[:1], dim=[*"zyx"]).data.persist()

        cost = sk.explain(job, past_reads=True, show=False)
    assert cost.bytes_moved < heat.nbytes / 100
    assert (cost.bytes_read, cost.bytes_spilled) == (heat.nbytes, 0)
