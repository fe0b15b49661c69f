"""Damaged files that fuzzing once found to give wrong values, or to end the mesh."""

import json
import subprocess
import sys

import netCDF4
import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal
from zarr.codecs import BloscCodec

import skerry as sk

DATA = np.arange(600, dtype="i4").reshape(6, 100)


@pytest.mark.parametrize("columns", [slice(None), slice(1, None)])  # whole chunks take a short cut
@pytest.mark.parametrize(
    ("options", "key"),
    [
        ({"compressors": BloscCodec(clevel=0)}, "c/1/0"),
        ({"compressors": numcodecs.Blosc(clevel=0), "zarr_format": 2}, "1.0"),
    ],
)
def test_a_blosc_chunk_that_was_cut_short(mesh, tmp_path, options, key, columns):
    zarr.create_array(tmp_path, data=DATA, chunks=(1, 100), **options)
    (tmp_path / key).write_bytes((tmp_path / key).read_bytes()[:-40])
    with pytest.raises(sk.StoreError, match="cut short"):
        sk.open_zarr(tmp_path)[:, columns].to_numpy()


def test_a_shard_that_was_left_empty(mesh, tmp_path):
    zarr.create_array(tmp_path, data=DATA, chunks=(1, 100), shards=(3, 100))
    (tmp_path / "c/1/0").write_bytes(b"")
    with pytest.raises(sk.StoreError, match="cut short"):
        sk.open_zarr(tmp_path).to_numpy()
    assert_array_equal(sk.open_zarr(tmp_path)[:3].to_numpy(), DATA[:3])


def test_a_chunk_that_claims_petabytes(mesh, tmp_path):
    zarr.create_array(tmp_path, data=DATA, chunks=(1, 100))
    (tmp_path / "c/1/0").write_bytes(b"\x28\xb5\x2f\xfd\xe0" + (2**52).to_bytes(8, "little") * 9)
    with pytest.raises(sk.StoreError, match="claims to hold"):
        sk.open_zarr(tmp_path)[:, 1:].to_numpy()


def test_a_shape_that_would_take_all_the_driver_s_memory(mesh, tmp_path):
    zarr.create_array(tmp_path, data=DATA, chunks=(1, 100))
    path = tmp_path / "zarr.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"shape": [2**40, 100]}))
    with pytest.raises(sk.StoreError, match="too much"):
        sk.open_zarr(tmp_path)


def test_a_fill_that_no_element_can_equal_masks_none(mesh, tmp_path):
    attributes = {"_Unsigned": "true", "_FillValue": 2**40, "missing_value": 0.5}
    zarr.create_array(tmp_path, data=DATA, attributes=attributes)
    assert_array_equal(sk.open_zarr(tmp_path).to_numpy(), DATA)


def test_a_classic_netcdf_file_that_was_cut_short(mesh, tmp_path):
    with netCDF4.Dataset(path := tmp_path / "x.nc", "w", format="NETCDF3_CLASSIC") as dataset:
        dataset.createDimension("n", DATA.size)
        dataset.createVariable("x", "i4", ("n",))[:] = DATA.ravel()
    path.write_bytes(path.read_bytes()[:-40])
    with pytest.raises(sk.StoreError, match="cut short"):
        sk.open_netcdf(path)
    with pytest.raises(sk.StoreError, match="cut short"):
        xr.open_dataset(path, chunks={}, chunked_array_type="skerry")


def test_a_damaged_index_crashes_no_reader_of_chunks_too_large_for_the_sandbox(tmp_path):
    encoding = {"v": {"chunksizes": (100,), "fletcher32": True}}
    xr.Dataset({"v": ("t", DATA.ravel())}).to_netcdf(path := tmp_path / "a.nc", encoding=encoding)
    content = bytearray(path.read_bytes())
    second_size = content.index(b"TREE\1") + 56
    content[second_size : second_size + 4] = bytes(4)
    path.write_bytes(content)
    script = """if True:
        import pytest
        from skerry.io.formats.netcdf import reader
        reader._MOST_IN_SANDBOX = reader._LARGEST_DECODED = 0
        file = reader.open_netcdf("a.nc", "v", decode=False)
        assert file.read((slice(50, 600, 200),)).tolist() == [50, 250, 450]
        for side in slice(0, 600, 1), slice(90, 111, 20), slice(20, 600, 150):
            with pytest.raises(RuntimeError, match="crashed"):
                file.read((side,))
    """
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=True)
