"""Other engines of xarray's give the values that they give in the script alone."""

import os
import sys
import warnings
from pathlib import Path

import numpy as np
import rasterio
import rasterio.shutil
import rioxarray
import xarray as xr

import skerry as sk
from tests.support.cases import TRIGGER, case, main

SKERRY = {"chunked_array_type": "skerry"}
VOUCHED = {"from_array_kwargs": {"unchanging": True}}
ENGINE = """
import numpy as np
import xarray as xr
from xarray.core import indexing

MISSING = -999.0


class Maps(xr.backends.BackendArray):
    def __init__(self, path):
        self.path, self.shape, self.dtype = path, (20, 5, 6), np.dtype("f4")

    def __getitem__(self, key):
        support = indexing.IndexingSupport.BASIC
        return indexing.explicit_indexing_adapter(key, self.shape, support, self._read)

    def _read(self, key):
        values = np.fromfile(self.path, "f4").reshape(self.shape)[key]
        return np.where(values == MISSING, np.nan, values)


class Engine(xr.backends.BackendEntrypoint):
    def open_dataset(self, path, *, drop_variables=None):
        return xr.Dataset({"sst": (("time", "y", "x"), indexing.LazilyIndexedArray(Maps(path)))})
"""
warnings.simplefilter("ignore")


def check(read, wanted):
    """`read()` must give what is wanted, or be refused."""
    try:
        found = read()
    except (sk.StoreError, sk.PlanError):
        return
    assert np.array_equal(found, wanted), f"got {np.unique(found)} for {np.unique(wanted)}"


def write_tile(path, value):
    how = {"width": 8, "height": 8, "count": 1, "dtype": "float32", "crs": "EPSG:4326"}
    how["transform"] = rasterio.Affine(1, 0, 0, 0, -1, 8)
    with rasterio.open(path, "w", "GTiff", **how) as file:
        file.write(np.full((1, 8, 8), value, "f4"))


def write_mosaic(path, parts, width):
    """One of GDAL's virtual rasters, whose parts lie side by side."""
    size = f'yOff="0" xSize="{width}" ySize="8"'
    sources = "".join(
        f"<SimpleSource><SourceFilename>{os.path.abspath(part)}</SourceFilename>"
        f'<SrcRect xOff="0" {size}/><DstRect xOff="{k * width}" {size}/></SimpleSource>'
        for k, part in enumerate(parts)
    )
    Path(path).write_text(
        f'<VRTDataset rasterXSize="{width * len(parts)}" rasterYSize="8">'
        f"<GeoTransform>0,1,0,8,0,-1</GeoTransform>"
        f'<VRTRasterBand dataType="Float32" band="1">{sources}</VRTRasterBand></VRTDataset>'
    )


@case("wrong")
def a_raster_is_read_with_the_scripts_gdal_settings():
    """A GRIB file gives kelvins within a `rasterio.Env` that asks for them."""
    write_tile("air.tif", 280)
    product = "0 0 2 0 96 0 0 1 0 1 0 0 255 0 0"  # a temperature at the surface
    temperature = {"PDS_PDTN": 0, "PDS_TEMPLATE_ASSEMBLED_VALUES": product}
    rasterio.shutil.copy("air.tif", "air.grb2", "GRIB", INPUT_UNIT="K", **temperature)
    settings = {"GRIB_NORMALIZE_UNITS": "NO"} if TRIGGER else {}
    with sk.Mesh(2), xr.set_options(chunk_manager="skerry"), rasterio.Env(**settings):
        wanted = rioxarray.open_rasterio("air.grb2").values
        assert np.allclose(wanted, 280 if TRIGGER else 6.85)
        check(lambda: rioxarray.open_rasterio("air.grb2", chunks={}).values, wanted)
        vouched_for = rioxarray.open_rasterio("air.grb2", chunks={}, unchanging=True)
        assert np.array_equal(vouched_for, wanted)


@case("wrong")
def a_rasters_relative_path_keeps_its_meaning():
    """A raster that is chunked in another folder is still the one that was opened."""
    rasters = []
    with sk.Mesh(2):
        for run in 1, 2:
            os.mkdir(folder := os.path.abspath(f"../run{run}"))
            os.chdir(folder)
            write_tile("out.tif", run)
            rasters.append(rioxarray.open_rasterio("out.tif" if TRIGGER else f"{folder}/out.tif"))
        check(lambda: rasters[0].chunk(**SKERRY).values, np.ones((1, 8, 8)))
        rasters[0].close()
        for said in {}, VOUCHED:
            assert rasters[0].chunk(**SKERRY, **said).max() == 1
        assert os.getcwd() == folder


@case("wrong")
def the_tiles_of_a_mosaic_of_mosaics_are_not_mixed():
    """Tiles that are updated between two reads do not give a half of each version."""
    tiles = [f"{k}.tif" for k in range(4)]
    for tile in tiles:
        write_tile(tile, 1)
    write_mosaic("west.vrt", tiles[:2], 8)
    write_mosaic("east.vrt", tiles[2:], 8)
    write_mosaic("all.vrt", *((["west.vrt", "east.vrt"], 16) if TRIGGER else (tiles, 8)))
    with sk.Mesh(2), xr.set_options(chunk_manager="skerry"):
        mosaic = rioxarray.open_rasterio("all.vrt", chunks={"x": 8})
        west = mosaic[..., :16].values
        for tile in tiles:
            write_tile(tile, 2)
        check(lambda: np.concatenate([west, mosaic[..., 16:].values], -1), np.ones((1, 8, 32)))


@case("wrong")
def a_second_file_of_another_engine_is_not_mixed():
    """Nor does a file of values beside the header that the engine was given."""
    from xarray.core import indexing

    class Values(xr.backends.BackendArray):
        def __init__(self, path, length):
            self.path, self.shape, self.dtype = path, (length,), np.dtype("f8")

        def __getitem__(self, key):
            read = np.fromfile(self.path).__getitem__
            support = indexing.IndexingSupport.BASIC
            return indexing.explicit_indexing_adapter(key, self.shape, support, read)

    class Engine(xr.backends.BackendEntrypoint):
        def open_dataset(self, filename_or_obj, *, drop_variables=None):
            header = Path(filename_or_obj).absolute()
            values = Values(header.with_suffix(".data"), int(header.read_text()))
            return xr.Dataset({"sst": ("time", indexing.LazilyIndexedArray(values))})

    Path("sst.meta").write_text("100")
    np.ones(100).tofile("sst.data")
    with sk.Mesh(2):
        sst = xr.open_dataset("sst.meta", engine=Engine, chunks={"time": 10}, **SKERRY).sst
        early = sst[:50].values
        if TRIGGER:
            np.full(100, 2.0).tofile("sst.data")
        check(lambda: np.concatenate([early, sst[50:].values]), np.ones(100))


@case("wrong")
def engine_in_a_module_of_the_labs_reads_with_the_scripts_setting():
    """An engine in a module beside the script sees a constant that the script has set."""
    Path("lab_format.py").write_text(ENGINE if TRIGGER else ENGINE.replace("-999.0", "-1e4"))
    sys.path.insert(0, os.getcwd())
    import lab_format

    lab_format.MISSING = -1e4
    values = np.ones((20, 5, 6), "f4")
    values[:, 0] = -1e4
    values.tofile("sst.bin")
    assert float(xr.open_dataset("sst.bin", engine=lab_format.Engine).sst.mean()) == 1
    with sk.Mesh(2):
        try:
            ds = xr.open_dataset("sst.bin", engine=lab_format.Engine, chunks={}, **SKERRY)
            found = float(ds.sst.mean())
        except (sk.PlanError, sk.StoreError, RuntimeError):
            return
    assert found == 1, f"got {found} for 1"


@case("wrong")
def so_does_one_that_is_vouched_for_or_that_only_decodes():
    """An engine may also put a decoder of its own over xarray's array of a NetCDF variable."""
    Path("lab_format.py").write_text(ENGINE)
    Path("lab_units.py").write_text("OFFSET = 0\ndef decoded(x): return x + OFFSET")
    sys.path.insert(0, os.getcwd())
    import lab_format
    import lab_units

    class Engine(xr.backends.BackendEntrypoint):
        def open_dataset(self, filename_or_obj, *, drop_variables=None):
            sst = xr.open_dataset(filename_or_obj).sst.variable
            lazy = xr.coding.variables.lazy_elemwise_func(sst._data, lab_units.decoded, sst.dtype)
            return xr.Dataset({"sst": (sst.dims, xr.core.indexing.LazilyIndexedArray(lazy))})

    lab_format.MISSING, lab_units.OFFSET = -1e4, 5
    values = np.ones((20, 5, 6), "f4")
    values[:, 0] = -1e4
    values.tofile("sst.bin")
    xr.Dataset({"sst": (("y", "x"), np.ones((400, 500)))}).to_netcdf("sst.nc")
    with sk.Mesh(2):
        for said in {}, VOUCHED:
            how = {"chunks": {}, **SKERRY, **said}
            assert xr.open_dataset("sst.bin", engine=lab_format.Engine, **how).sst.mean() == 1
            assert xr.open_dataset("sst.nc", engine=Engine, **how).sst.mean() == 6


if __name__ == "__main__":
    main()
