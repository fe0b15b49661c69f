"""Arrays that were asked to be big-endian, against NumPy's."""

import numpy as np
import pytest
import xarray as xr
from dask.array import from_array  # noqa: F401

import skerry as sk

DATA = np.arange(24).reshape(4, 6).astype(">f4")
LINES = [
    *("x", "x + 1", "x.T[1:]", "x.ravel()", "x.flatten('F')", "x.copy()", "x[[2, 0]]", "x[1, 1]"),
    *("(x * 2).astype(x.dtype)", "x.astype('f4', copy=False)", "x.astype('>i2')", "x.sum(0)"),
    *("xp.zeros(3, '>f8')", "xp.ones_like(x)", "xp.array(x)", "xp.asarray(x + 1, '>f4')"),
    *("xp.ascontiguousarray(x.T)", "xp.concatenate([x])", "xp.stack([x, x])", "x.__iadd__(1)"),
    *("xp.arange(3, dtype='>i4')", "xp.linspace(0, 1, 3, dtype='>f4')", "xp.eye(2, dtype='>f4')"),
    *("x.__setitem__(0, x[1] * 2) or x", "xp.asarray(x).fill(3) or x", "x.view()", "x @ x.T"),
    *("xp.where(x > 3, x, 0)", "xp.compress([True, False, True], x, 0)", "x.view('>f4')"),
    *("xp.hstack([x, x], dtype='>f8')", "xp.array([x])", "xp.indices((2, 2), '>i4', True)[1]"),
    *("xp.meshgrid(x[0] + 1, x[1])[1]", "xp.meshgrid(x[0], x[1] + 1)[1]", "xp.nan_to_num(x)"),
    *("xp.unique(x)", "xp.unique_counts(x)[1]", "xp.diag(x[0])", "xp.insert(x, 1, 0)", "x.imag"),
    *("x.round()", "x.round(1)", "xp.extract(x > 3, x)", "xp.broadcast_arrays(x, x[0])[1]"),
    *("xp.vstack([x[0]])", "xp.asarray(from_array(DATA))", "xp.split(x, 2)[1]", "d[1, 2]"),
    *("x.byteswap()", "x.byteswap(True)", "x[1, 1].byteswap()", "(x + 1).byteswap()"),
    *("x.view('f4')", "x.view('u4')", "x.view('>u4')", "(x + 1).view('>i4')"),
    *("x.view('u4').__setitem__(0, 65) or x", "d.sum().astype('>f8')", "d.astype('>f8')"),
    *(
        "d.mean('t')",
        "d.where(d > 3)",
        "d.rolling(t=2).sum() + 0",
        "d.isel(t=[1]).T",
        "d.cumsum('t')",
    ),
]


@pytest.mark.parametrize("line", LINES)
def test_the_bytes_are_numpys(mesh, line):
    def run(xp):
        x = xp.asarray(DATA.copy())
        result = eval(line, globals(), {"xp": xp, "x": x, "d": xr.DataArray(x, dims=("t", "j"))})
        return result.dtype.str, np.asarray(result).tobytes()

    assert run(sk) == run(np)


@pytest.mark.parametrize("dtype", [">f2", ">f4", ">f8", ">c8", ">i2", "<f4", "u1"])
def test_swapping_keeps_every_bit_of_what_looks_like_nan(mesh, dtype):
    data = np.frombuffer(np.random.default_rng(0).bytes(2**21), dtype).reshape(64, -1)
    x, other = sk.asarray(data), data.dtype.newbyteorder()
    for found in x.byteswap().view(other), x.view(other).byteswap():
        assert found.dtype == other
        assert found.to_numpy().tobytes() == data.byteswap().tobytes()


def test_a_move_keeps_the_order(mesh):
    x = sk.asarray(sk.asarray(DATA), placements=[sk.Shard(1)] * len(mesh.shape))
    with sk.Mesh(1) as other:
        assert x.to_device(other).to_numpy().tobytes() == DATA.tobytes()


@pytest.mark.parametrize("form", ["NETCDF3_64BIT", "NETCDF4", 2, 3])
def test_they_are_written_rightly(mesh, tmp_path, form):
    data = np.arange(2**19).reshape(512, -1).astype(">f4")
    dataset = xr.Dataset({"v": (("t", "j"), sk.asarray(data))})
    if form in (2, 3):
        dataset.to_zarr(path := tmp_path / "x.zarr", zarr_format=form)
    else:
        dataset.to_netcdf(path := tmp_path / "x.nc", format=form)
    assert np.array_equal(xr.load_dataset(path).v, data)
