"""open_zarr, open_netcdf and to_zarr, on real files and real workers."""

import os
import shutil
import signal
from collections import Counter

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr
from numcodecs import Zstd
from numpy.testing import assert_array_equal
from zarr.codecs import BloscCodec, BytesCodec, GzipCodec

import skerry as sk
from tests.support.logged_store import LoggedStore

DATA = np.random.default_rng(5).normal(size=(24, 10, 14)) * 100


def stored(path, data=DATA, **options):
    options.setdefault("chunks", (2, 10, 14))
    array = zarr.create_array(path, shape=data.shape, dtype=data.dtype, overwrite=True, **options)
    array[...] = data
    return path


@pytest.mark.parametrize(
    ("dtype", "options"),
    [
        ("f8", {"chunks": (5, 3, 4), "compressors": GzipCodec()}),
        ("f4", {"chunks": (24, 10, 14), "compressors": BloscCodec()}),
        ("i2", {"chunks": (1, 5, 7), "shards": (6, 10, 14)}),
        ("c16", {"chunks": (24, 3, 3), "serializer": BytesCodec(endian="big")}),
        (">f4", {"chunks": (7, 7, 7), "zarr_format": 2, "order": "F"}),
        ("f8", {"zarr_format": 2}),
        (">i4", {"zarr_format": 2}),
        ("f8", {"serializer": BytesCodec(endian="big")}),
        ("?", {"zarr_format": 2, "chunk_key_encoding": {"name": "v2", "separator": "/"}}),
    ],
)
def test_any_zarr_and_any_slice_of_it(mesh, tmp_path, dtype, options):
    data = DATA.astype(dtype)
    path = stored(tmp_path, data, **options)
    for pick in [
        lambda x: x,
        lambda x: x[3:20:4, ::-3, 5],
        lambda x: x.T[1:, None, 2][::-1, :, 4:],
        lambda x: x[5:5],
        lambda x: x[[1, 2, 9, 23]][1:, ::2],
        lambda x: x[::-1][[20, 3, 3], :, [0, 13, 5]],
        lambda x: x[-1, 2, 3],
    ]:
        x = sk.open_zarr(path)
        assert x.dtype == data.dtype.newbyteorder("=")
        assert_array_equal(pick(x).to_numpy(), pick(data))
        x.to_numpy()
        assert_array_equal(pick(x).to_numpy(), pick(data))


def test_groups_absent_chunks_and_scalars(mesh, tmp_path):
    group = zarr.open_group(tmp_path, mode="w")
    group.create_array("deep/x", shape=(9, 4), chunks=(2, 2), dtype="i4", fill_value=7)[:2] = 1
    group.create_array("one", shape=(), dtype="f8")[...] = 2.5
    group.create_array("names", shape=(2,), dtype=str)
    assert_array_equal(sk.open_zarr(tmp_path, "deep/x").to_numpy(), group["deep/x"][...])
    found = sk.open_zarr(tmp_path)
    assert list(found) == ["one"] and float(found["one"]) == 2.5
    with pytest.raises(KeyError, match="deep, names, one"):
        sk.open_zarr(tmp_path, "sst")
    with pytest.raises(TypeError, match="not supported"):
        sk.open_zarr(tmp_path, "names")
    with pytest.raises(FileNotFoundError):
        sk.open_zarr(tmp_path / "nowhere")


@pytest.mark.parametrize("placements", [None, (sk.Shard(1), sk.Replicate()), (sk.Partial(),) * 2])
@pytest.mark.parametrize("chunks", [(2, 10, 14), (5, 4, 4), (24, 10, 14)])
def test_each_chunk_is_read_once(mesh, tmp_path, chunks, placements):
    store = LoggedStore(stored(tmp_path / "x", chunks=chunks))
    x = sk.open_zarr(store, placements=placements)
    assert placements is None or x.placements == placements
    assert_array_equal((x + x.T.T).to_numpy(), 2 * DATA)
    assert_array_equal(x[3:].to_numpy(), DATA[3:])
    reads = Counter(store.chunks("get"))
    assert set(reads.values()) == {1} and len(reads) == zarr.open_array(store.root).nchunks


def test_a_slice_reads_only_its_chunks(mesh, tmp_path):
    store = LoggedStore(stored(tmp_path / "x", chunks=(2, 5, 14)))
    x = sk.open_zarr(store)
    mesh.wait()
    assert store.chunks("get") == []
    assert_array_equal(x.T[:, 7:, ::10].to_numpy(), DATA.T[:, 7:, ::10])
    assert sorted(store.chunks("get")) == ["c/0/1/0", "c/10/1/0", "c/5/1/0"]


def test_an_integer_array_reads_only_its_chunks(mesh, tmp_path):
    store = LoggedStore(stored(tmp_path / "x"))
    assert_array_equal(sk.open_zarr(store)[[23, 0, 1, 0, 8]].to_numpy(), DATA[[23, 0, 1, 0, 8]])
    assert sorted(store.chunks("get")) == ["c/0/0/0", "c/11/0/0", "c/4/0/0"]


@pytest.mark.parametrize("axis", [0, 2])
def test_files_joined_end_to_end_are_still_unread(mesh, tmp_path, axis):
    pieces = np.split(DATA, [4, 10], axis)
    stores = [
        LoggedStore(stored(tmp_path / str(k), x, chunks=(2, 5, 2))) for k, x in enumerate(pieces)
    ]
    x = sk.concat([sk.open_zarr(store) for store in stores], axis=axis)
    assert_array_equal(x[1:9, :, 3:10:2].to_numpy(), DATA[1:9, :, 3:10:2])
    assert not stores[2].chunks("get")
    assert_array_equal(x.to_numpy(), DATA)


def test_a_repeated_table_goes_to_what_it_meets_and_is_never_stored():
    table, rows = np.arange(3 * 2**15.0).reshape(3, -1), np.arange(600) % 3
    with sk.Mesh((2, 2)) as mesh:
        x = sk.ones((600, 2**15), placements=(sk.Shard(0), sk.Shard(0)))
        repeats = sk.asarray(table)[rows]
        assert_array_equal((x - repeats).max(axis=1).to_numpy(), 1 - table[rows, 0])
        moved, peak = mesh.stats()[:2]
        assert moved < 5 * table.nbytes and peak < 2.2 * x.nbytes / 4
        assert_array_equal(repeats[::-7, 5:9].to_numpy(), table[rows[::-7], 5:9])


def test_thin_slices_of_thick_chunks_do_not_decode_them_again_and_again(mesh, tmp_path):
    store = LoggedStore(stored(tmp_path / "x", chunks=(24, 5, 5)))
    x = sk.open_zarr(store)
    assert_array_equal(sk.stack([x[t] + 1 for t in range(24)]).to_numpy(), DATA + 1)
    assert max(Counter(store.chunks("get")).values()) <= 3


def test_bits_and_placements_do_not_depend_on_when_the_file_is_read(mesh, tmp_path):
    path, found = stored(tmp_path, DATA.astype("f4"), chunks=(5, 4, 14)), []
    for early in (False, True):
        x = sk.open_zarr(path)
        if early:
            x.to_numpy()
        part = x[2:9].T
        found.append((part.placements, part.sum(axis=(1, 2)).to_numpy().tobytes()))
    assert found[0] == found[1]


def test_an_opened_array_can_be_written_to_like_any_other(mesh, tmp_path):
    x, expected = sk.open_zarr(stored(tmp_path)), DATA.copy()
    part = x[4:8]
    part += 1
    expected[4:8] += 1
    assert_array_equal(x.to_numpy(), expected)
    assert_array_equal(sk.open_zarr(tmp_path).to_numpy(), DATA)


def test_a_file_larger_than_the_mesh(tmp_path):
    array = zarr.create_array(tmp_path, shape=(400, 512, 512), chunks=(1, 512, 512), dtype="f4")
    array[100:103] = 1
    with sk.Mesh(2, memory_limit=24e6, spill=False) as mesh:
        x = sk.open_zarr(tmp_path)
        assert_array_equal(x[99:104, 5, 5].to_numpy(), [0, 1, 1, 1, 0])
        assert float(x.sum()) == 3 * 512 * 512
        moved = x.redistribute((sk.Shard(1),))  # of which a selection would fit
        assert float(moved[101].max()) == 1
        assert moved.sum().item() == 3 * 512 * 512  # and so does a stretch at a time
        with pytest.raises(sk.PlanError, match=r"(?s)memory_limit.*moved = x.redistribute"):
            np.sort(moved, axis=0).sum().item()
        assert float(x[101].max()) == 1
        assert mesh.stats().peak_bytes < 24e6


def test_a_stream_decodes_each_chunk_once_and_gives_the_same_bits(tmp_path):
    data = np.random.default_rng(0).random((40, 300, 500), "f4")
    store = LoggedStore(stored(tmp_path / "x", data, chunks=(2, 150, 500), compressors=None))
    passes = [
        lambda x: x.sum(axis=0).to_numpy(),
        lambda x: (x * x - 1).sum(axis=(0, 2)).to_numpy(),
        lambda x: sk.to_zarr(sk.exp(x), tmp_path / str(x.mesh.memory_limit)),
    ]
    with sk.Mesh(2) as roomy, sk.Mesh(2, memory_limit=30e6, spill=False) as tight:
        for work in passes:
            expected = work(sk.open_zarr(store.root, device=roomy))
            before = len(store.chunks("get"))
            assert_array_equal(work(sk.open_zarr(store, device=tight)), expected)
            assert len(store.chunks("get")) - before == 40
        assert tight.stats().peak_bytes < data.nbytes / 4


def test_a_dry_run_plans_with_terabytes_and_writes_nothing(tmp_path):
    zarr.create_array(tmp_path / "x", shape=(9000, 8000, 5000), chunks=(1, 8000, 500), dtype="f8")
    with sk.Mesh((16, 32), dry_run=True, sandbox=False, past_writes=True) as mesh:
        sk.to_zarr(sk.open_zarr(tmp_path / "x")[:512] * 2, tmp_path / "y")
        assert mesh.stats().peak_bytes < 1e9
    assert not (tmp_path / "y").exists()


@pytest.mark.parametrize("change", ["rewrite", "delete", "add", "remove all"])
def test_a_source_that_has_changed_is_refused(mesh, tmp_path, change):
    chunk = stored(tmp_path / "x") / "c/3/0/0"
    if change == "add":
        chunk.unlink()
    x = sk.open_zarr(tmp_path / "x")
    if change == "delete":
        chunk.unlink()
    elif change == "remove all":
        shutil.rmtree(tmp_path / "x")
    else:
        zarr.open_array(tmp_path / "x")[6] = 1
    with pytest.raises(sk.StoreError, match="open it again"):
        x.sum().to_numpy()
    assert int(sk.arange(5).sum()) == 10


@pytest.mark.parametrize(
    "junk", [b"not zstd", Zstd().encode(DATA[0]), Zstd().encode(DATA)], ids=len
)
def test_a_corrupt_chunk_is_a_fault_on_what_needs_it(mesh, tmp_path, junk):
    (stored(tmp_path) / "c/3/0/0").write_bytes(junk)
    x = sk.open_zarr(tmp_path)
    with pytest.raises(sk.StoreError, match="cannot be read"):
        x[5:].sum(axis=0).to_numpy()
    assert_array_equal(x[:6].to_numpy(), DATA[:6])


@pytest.mark.parametrize("form", ["NETCDF3_CLASSIC", "NETCDF4"])
def test_netcdf_is_decoded_as_xarray_decodes_it(mesh, tmp_path, form):
    path, more = tmp_path / "x.nc", {"zlib": True, "chunksizes": (5, 4, 14)} if "4" in form else {}
    variables = {
        "plain": ("i4", None, {}),
        "masked": ("f4", 1e20, {"missing_value": np.float32(3)}),
        "packed": ("i2", -9, {"scale_factor": np.float32(0.1), "add_offset": np.float32(270)}),
        "scaled": ("i2", None, {"scale_factor": 0.1}),
        "unsigned": ("i1", -1, {"_Unsigned": "true"}),
    }
    with netCDF4.Dataset(path, "w", format=form) as dataset:
        for name, size in zip("tyx", (None, 10, 14)):
            dataset.createDimension(name, size)
        for name, (dtype, fill, attributes) in variables.items():
            found = dataset.createVariable(name, dtype, tuple("tyx"), fill_value=fill, **more)
            found.set_auto_maskandscale(False)
            found[:] = np.where(DATA > 90, fill or 0, DATA.round()).astype("f8").astype(dtype)
            found.setncatts(attributes)
    opened = sk.open_netcdf(path)
    with xr.open_dataset(path) as expected:
        for name in variables:
            assert_array_equal(opened[name].to_numpy(), expected[name].values, strict=True)
        part = sk.open_netcdf(path, "packed")[::5, 3]
        assert_array_equal(part.to_numpy(), expected.packed[::5, 3])
    assert sk.open_netcdf(path, "packed", decode=False).dtype == "i2"
    x = sk.open_netcdf(path, "plain")
    os.utime(path, (1, 1))
    with pytest.raises(sk.StoreError, match="has changed"):
        x.to_numpy()


@pytest.mark.parametrize("version", [2, 3])
def test_zarr_from_xarray_is_decoded(mesh, tmp_path, version):
    data = xr.DataArray(np.where(DATA > 90, np.nan, DATA), dims=("t", "y", "x"))
    encoding = {"a": {"dtype": "i2", "scale_factor": 0.1, "_FillValue": -1}, "b": {"_FillValue": 9}}
    xr.Dataset({"a": data, "b": data}).to_zarr(
        tmp_path, mode="w", encoding=encoding, zarr_format=version, consolidated=False
    )
    for name, expected in xr.open_zarr(tmp_path, chunks=None, consolidated=False).items():
        assert_array_equal(sk.open_zarr(tmp_path, name).to_numpy(), expected.values, strict=True)


@pytest.mark.parametrize(
    "options",
    [{}, {"chunks": (5, 3, 4)}, {"chunks": (1, 5, 7), "shards": (7, 10, 14)}, {"zarr_format": 2}],
)
@pytest.mark.parametrize(
    "placements", [None, (sk.Replicate(), sk.Shard(2)), (sk.Partial(), sk.Shard(0))]
)
def test_to_zarr_writes_each_chunk_file_once(mesh, tmp_path, options, placements):
    store = LoggedStore(tmp_path / "x")
    sk.to_zarr(sk.asarray(DATA, placements=placements), store, **options)
    assert_array_equal(zarr.open_array(store.root)[...], DATA)
    assert set(Counter(store.chunks("set")).values()) == {1}


def test_to_zarr_of_odd_arrays_into_a_group(mesh, tmp_path):
    for name, data in {"scalar": np.float32(3), "empty": DATA[:0], "flat": DATA.ravel()}.items():
        x = sk.asarray(DATA).reshape(-1) if name == "flat" else sk.asarray(data)
        sk.to_zarr(x, tmp_path, name, chunks=(100,) if name == "flat" else None)
        assert_array_equal(zarr.open_group(tmp_path)[name][...], data, strict=True)


def test_to_zarr_replaces_only_when_asked_and_only_an_array(mesh, tmp_path):
    path = stored(tmp_path / "x")
    with pytest.raises(FileExistsError, match="overwrite=True"):
        sk.to_zarr(sk.ones(3), path)
    sk.to_zarr(sk.open_zarr(path)[::-1], path, overwrite=True)
    assert_array_equal(zarr.open_array(path)[...], DATA[::-1])
    with pytest.raises(FileExistsError, match="something other"):
        sk.to_zarr(sk.ones(3), tmp_path, overwrite=True)
    with pytest.raises(TypeError, match="workers cannot write"):
        sk.to_zarr(sk.ones(3), zarr.storage.MemoryStore())


def test_a_faulty_array_is_never_a_readable_zarr(mesh, tmp_path):
    (stored(tmp_path / "x") / "c/3/0/0").write_bytes(b"not zstd")
    kept = stored(tmp_path / "kept")
    for target in (tmp_path / "new", kept):
        with pytest.raises(sk.StoreError):
            sk.to_zarr(sk.open_zarr(tmp_path / "x"), target, overwrite=True)
    assert not (tmp_path / "new/zarr.json").exists()
    assert_array_equal(zarr.open_array(kept)[...], DATA)


def test_s3_in_and_out(mesh, s3, monkeypatch):
    """The workers started before these variables were set, so the driver must pass them on."""
    for name, value in s3.items():
        monkeypatch.setenv(name, value)
    url = "s3://ocean/files/run.zarr"
    sk.to_zarr(sk.asarray(DATA), url, "x", chunks=(4, 10, 14))
    x = sk.open_zarr(url, "x")
    assert_array_equal(x[5:9].to_numpy(), DATA[5:9])
    sk.to_zarr(sk.asarray(DATA + 1), url, "x", chunks=(2, 5, 7), shards=(4, 10, 14), overwrite=True)
    assert_array_equal(sk.open_zarr(url)["x"].to_numpy(), DATA + 1)
    with pytest.raises(sk.StoreError, match="has changed"):
        x[12:].to_numpy()


def test_a_zip_and_a_store_in_memory(mesh, tmp_path):
    shutil.make_archive(tmp_path / "x", "zip", stored(tmp_path / "folder"))
    for store in (tmp_path / "x.zip", stored(zarr.storage.MemoryStore())):
        assert_array_equal(sk.open_zarr(store)[3:].to_numpy(), DATA[3:])


def test_recovery_reads_again_and_refuses_what_has_changed(tmp_path):
    with sk.Mesh(2, shard_above=0) as mesh:
        same, changed = (sk.open_zarr(stored(tmp_path / name)).sum(axis=1) for name in "ab")
        unread, expected = sk.open_zarr(tmp_path / "a"), same.to_numpy()
        zarr.open_array(tmp_path / "b")[0] = 1
        os.kill(mesh.workers[1].pid, signal.SIGKILL)
        with pytest.raises(sk.MeshError):
            mesh.wait()
        with pytest.raises(sk.MeshError, match="has changed"):
            mesh.recover()
        del changed
        mesh.recover()
        assert_array_equal(same.to_numpy(), expected)
        assert_array_equal(unread.to_numpy(), DATA)


@pytest.mark.parametrize(
    ("dtype", "fill", "attributes", "expected"),
    [
        ("i4", -(2**31) + 1, {"scale_factor": np.float32(0.5)}, 100),
        ("f8", 1e20, {"scale_factor": np.float32(0.5)}, 100),
        ("u1", 255, {"_Unsigned": "false"}, -56),
    ],
)
def test_fills_and_signs_survive_unpacking(mesh, tmp_path, dtype, fill, attributes, expected):
    with netCDF4.Dataset(tmp_path / "x.nc", "w") as dataset:
        dataset.createDimension("t", 2)
        found = dataset.createVariable("x", dtype, "t", fill_value=fill)
        found[:] = [200, fill]
        found.setncatts(attributes)
    found = sk.open_netcdf(tmp_path / "x.nc", "x").to_numpy()
    assert_array_equal(found, np.float32([expected, np.nan]), strict=True)


@pytest.mark.filterwarnings("ignore:Consolidated")
@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("by_path", [False, True])
def test_to_zarr_keeps_a_group_of_xarray_s_true(mesh, tmp_path, version, by_path):
    dims, data = ["t", "y", "x"], DATA.round(-2)  # with zeros, which are not missing
    made = xr.Dataset({"kept": (dims, data), "replaced": (dims, -data)})
    packed = {"replaced": {"scale_factor": 0.5, "chunks": data.shape}}
    made.to_zarr(tmp_path / "x", group="ocean", zarr_format=version, encoding=packed)
    names = (
        {"dimension_names": dims} if version == 3 else {"attributes": {"_ARRAY_DIMENSIONS": dims}}
    )
    for name in ("ocean/replaced", "ocean/added"):
        place = [tmp_path / "x" / name] if by_path else [tmp_path / "x", name]
        sk.to_zarr(sk.asarray(data), *place, overwrite=True, **names)
    ours = sk.open_zarr(tmp_path / "x", "ocean")
    theirs = xr.open_zarr(tmp_path / "x", group="ocean", chunks=None)
    for name in ("kept", "replaced", "added"):
        assert_array_equal(ours[name].to_numpy(), data)
        assert_array_equal(theirs[name], data)
    with pytest.raises(ValueError, match=f"is Zarr {version}"):
        sk.to_zarr(sk.ones(3), *place, overwrite=True, zarr_format=5 - version)


def test_to_zarr_refuses_what_it_would_ignore_or_destroy(mesh, tmp_path):
    with pytest.raises(TypeError, match="takes no dtype"):
        sk.to_zarr(sk.ones(3), tmp_path, dtype="f4")
    with pytest.raises(ValueError, match="array"):
        sk.to_zarr(sk.ones(3), stored(tmp_path), "c", overwrite=True)
    assert_array_equal(zarr.open_array(tmp_path)[...], DATA)


@pytest.mark.parametrize("dimensions", [("t",), ("t", "x")])
def test_a_netcdf_variable_may_share_its_name_with_a_dimension(mesh, tmp_path, dimensions):
    """The library files it under another name, and forgets that if its cache is resized."""
    data = np.arange(1.0, 1 + 6 ** len(dimensions)).reshape([6] * len(dimensions))
    with netCDF4.Dataset(tmp_path / "a.nc", "w") as dataset:
        dataset.createDimension("t", 6)
        dataset.createDimension("x", 6)
        dataset.createVariable("x", "f8", dimensions, chunksizes=[2] * data.ndim)[:] = data
    assert np.array_equal(sk.open_netcdf(tmp_path / "a.nc", "x").to_numpy(), data)


def test_placements_do_not_depend_on_whether_a_file_is_in_memory(mesh, tmp_path):
    """A copy of a window was a window only if it had to be read from the file."""
    data = np.random.default_rng(0).random((60, 90))
    sk.to_zarr(sk.asarray(data), tmp_path / "x", chunks=(10, 10))
    found = []
    for is_held in (False, True):
        x = sk.open_zarr(tmp_path / "x")
        if is_held:
            mesh._program.compute([x._value])
        found.append([x[1:].copy()[:20]._spec, x[:, :-1].astype(float)[:20]._spec])
    assert found[0] == found[1]


@pytest.mark.parametrize("dims", [("y", "time"), ("y", "x", "time"), ("cast", "time", "y")])
@pytest.mark.parametrize("steps", [4, 40])
def test_a_variable_that_ends_before_its_unlimited_dimension_keeps_its_rows(
    mesh, tmp_path, dims, steps
):
    sizes, path = {"time": steps, "cast": 5, "y": 6, "x": 3}, tmp_path / "moorings.nc"
    expected = np.full([sizes[name] for name in dims], np.nan)
    written = tuple(slice(3 if name in ("time", "cast") else None) for name in dims)
    expected[written] = np.random.default_rng(0).random(expected[written].shape)
    with netCDF4.Dataset(path, "w") as file:
        for name, size in sizes.items():
            file.createDimension(name, None if name in ("time", "cast") else size)
            file.createVariable(name, "f8", (name,))[:] = np.arange(size)
        variable = file.createVariable("u", "f8", dims, fill_value=-9, chunksizes=expected.shape)
        variable[written] = expected[written]
    assert_array_equal(sk.open_netcdf(path, "u").to_numpy(), expected)
    assert_array_equal(sk.open_netcdf(path, "u")[::2, 1::2].to_numpy(), expected[::2, 1::2])
    with xr.open_dataset(path, chunks={}, chunked_array_type="skerry") as ds:
        assert_array_equal(ds.u.values, expected)


@pytest.mark.parametrize("units", ["m", "days since 2000-01-01"])  # Dates stay on the driver.
@pytest.mark.parametrize(
    "select",
    [
        lambda x: x.transpose(),
        lambda x: x.isel(y=[2, 0, 1]),
        lambda x: x.isel(time=[0, 1, 2, 7], y=slice(None, None, -2)),
        lambda x: x.isel(time=[5, 1], y=1),
        lambda x: x.isel(time=xr.Variable("p", [1, 7, 2]), y=xr.Variable("p", [0, 3, 5])),
    ],
)
def test_so_does_one_that_xarrays_own_layers_read(mesh, tmp_path, units, select):
    for name, steps in ("short.nc", None), ("full.nc", 8):
        with netCDF4.Dataset(tmp_path / name, "w") as file:
            file.createDimension("y", 6)
            file.createDimension("time", steps)
            file.createVariable("time", "i4", ("time",))[:] = np.arange(8)
            variable = file.createVariable("u", "f8", ("y", "time"), fill_value=-9)
            variable[:, :3], variable.units = np.arange(18).reshape(6, 3), units
    with xr.open_dataset(tmp_path / "short.nc") as ds:
        found = select(ds.u).chunk(chunked_array_type="skerry").values
    assert_array_equal(found, select(xr.load_dataset(tmp_path / "full.nc").u).values)


@pytest.mark.parametrize("units", ["m", "days since 2000-01-01"])
def test_an_empty_selection_of_a_transposed_variable_is_empty(mesh, tmp_path, units):
    values = xr.DataArray(np.ones((3, 4)), dims=("y", "x"), name="u", attrs={"units": units})
    values.to_netcdf(tmp_path / "u.nc")
    with xr.open_dataset(tmp_path / "u.nc") as ds:
        assert ds.u.transpose()[:0].chunk(chunked_array_type="skerry").values.shape == (0, 3)


def test_names_in_characters_may_be_picked_point_by_point_before_chunking(mesh, tmp_path):
    names = xr.DataArray(np.array([[b"TEMP", b"PSAL"], [b"DOXY", b"PRES"]]), name="names")
    names.to_netcdf(tmp_path / "argo.nc", format="NETCDF3_64BIT")
    with xr.open_dataset(tmp_path / "argo.nc") as ds:
        picked = ds.isel(dim_0=xr.Variable("p", [1, 0]), dim_1=xr.Variable("p", [0, 1]))
        found = picked.chunk(chunked_array_type="skerry").names.values
    assert found.tolist() == [b"DOXY", b"PSAL"]


def test_a_missing_value_that_is_a_word_masks_nothing_as_in_xarray(mesh, tmp_path):
    xr.DataArray(DATA, name="u", attrs={"missing_value": "none"}).to_netcdf(tmp_path / "u.nc")
    with xr.open_dataset(tmp_path / "u.nc", chunks={}, chunked_array_type="skerry") as ds:
        assert_array_equal(ds.u.values, DATA)


@pytest.mark.parametrize("options", [None, {"aws_region": "us-east-1"}])
def test_workers_are_sent_each_of_the_usual_variables_for_s3(s3, monkeypatch, options):
    """They start without any, as those of a cluster do."""
    with sk.Mesh(2):
        for name, value in s3.items():
            monkeypatch.setenv(name, value)
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", s3["AWS_ENDPOINT_URL"])
        monkeypatch.setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:1")
        sk.to_zarr(sk.ones(9), url := f"s3://ocean/spelt-{bool(options)}", storage_options=options)
        assert sk.open_zarr(url, storage_options=options).sum() == 9


def test_xarray_opens_a_url_of_s3_with_our_extra(s3, monkeypatch):
    for name, value in s3.items():
        monkeypatch.setenv(name, value)
    with sk.Mesh(2):
        sk.to_zarr(sk.arange(9.0), "s3://ocean/extra", "v", dimension_names=["x"])
        opened = xr.open_zarr("s3://ocean/extra", consolidated=False, chunked_array_type="skerry")
        assert opened.v.sum() == 36
