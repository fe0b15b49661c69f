"""A dry run of `to_netcdf` counts the move to the file's chunks."""

import pytest
import xarray as xr

import skerry as sk

WAYS = [
    {},
    {"format": "NETCDF3_64BIT"},
    {"engine": "scipy"},
    {"unlimited_dims": "t"},
    {"encoding": {"v": {"fletcher32": True}}},
    {"encoding": {"v": {"fletcher32": True}}, "engine": "h5netcdf"},
    {"encoding": {"v": {"chunksizes": (24, 10, 10), "dtype": "f4"}}},
]


@pytest.mark.parametrize("way", WAYS, ids=str)
def test_its_figures_are_a_real_runs(tmp_path, way):
    def stats(**options):
        with sk.Mesh((2, 2), **options) as mesh:
            x = sk.random.default_rng(0).random((24, 100, 300))
            xr.Dataset({"v": (("t", "y", "x"), x)}).to_netcdf(tmp_path / "a.nc", **way)
            return mesh.stats()

    said = stats(dry_run=True, sandbox=False, past_writes=True)
    assert not list(tmp_path.iterdir())
    real = stats()
    assert said.bytes_moved == real.bytes_moved
    assert said.peak_bytes >= real.peak_bytes
