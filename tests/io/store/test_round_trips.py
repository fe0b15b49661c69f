"""What is saved comes back, on any mesh and in any placement, and other programs can read it."""

import itertools
import subprocess
import sys
import warnings

import numpy as np
import pytest
import xarray
import zarr
from hypothesis import given, settings
from hypothesis import strategies as st
from obstore.store import S3Store
from zarr.storage import ObjectStore

import skerry as sk
from skerry.driver.data import saving
from skerry.io.store.format.grids import grid_for, reading_layout
from skerry.io.store.saving import StagedWrite
from skerry.layout import Layout, Spec
from skerry.tools.cli import main
from tests.io.store.support import field, same_bits
from tests.support.lab import script
from tests.support.stores import begun

PLACEMENTS = list(itertools.product([sk.Shard(0), sk.Shard(1), sk.Replicate()], repeat=2))


@pytest.fixture(scope="module")
def pair(tmp_path_factory):
    """Two meshes of different shapes and machine counts, on one store."""
    root = tmp_path_factory.mktemp("store")
    first = sk.Mesh((2, 2), machines=4, store=begun(root), shard_above=0)
    second = sk.Mesh((3, 1), machines=2, store=root, shard_above=0)  # before the disks exist
    yield first, second
    first.close()
    second.close()


def test_every_placement_saves_and_loads_into_every_other(pair):
    data = field(0)
    for turn, placements in enumerate([*PLACEMENTS, (sk.Partial(), sk.Shard(1))]):
        sk.save(sk.asarray(data + turn, placements=placements, device=pair[0]), "x")
        for mesh, wanted in zip(pair * 2, np.roll(np.arange(9), -turn * 4)):
            loaded = sk.load("x", placements=PLACEMENTS[wanted], device=mesh)
            assert loaded.placements == PLACEMENTS[wanted] and same_bits(loaded, data + turn)


def test_a_lost_chunk_leaves_no_neighbour_waiting_for_its_edge(tmp_path):
    with sk.Mesh((2, 2), store=begun(f"file://{tmp_path}"), shard_above=0) as mesh:
        sk.save(sk.asarray(field(9)), "x")
        before = mesh.stats().bytes_moved
        assert same_bits(sk.load("x"), field(9))
        assert 0 < mesh.stats().bytes_moved - before < field(9).nbytes / 100
        (tmp_path / "x/data/c.0.0").unlink()
        with pytest.raises(sk.StoreError, match="no sound copy"):
            sk.load("x").to_numpy()
        assert sk.sum(sk.ones(9)) == 9


def test_a_partial_is_saved_as_it_would_be_read(pair):
    terms = sk.asarray(field(1, (12, 90, 90)), device=pair[0], placements=(sk.Shard(0),) * 2)
    total = sk.sum(terms, axis=0)
    assert sk.Partial() in total.placements
    sk.save(total, "total")
    assert same_bits(sk.load("total", device=pair[1]), total.to_numpy())


def test_a_dict_keeps_its_keys_dtypes_and_odd_shapes(pair):
    bits = np.random.default_rng(3).bytes(16 * 35)
    data = {code: np.frombuffer(bits, code)[:35].reshape(5, 7) for code in "bBhHiIlLefdFD"}
    data |= {"../up": np.array(-0.0), "": np.zeros((0, 4)), "zarr.json": field(4, (9,)) > 0}
    data |= {"_": np.arange(3), "%5F": np.arange(4), "sea level/ø": np.ones((3, 1, 2))}
    with pair[0].as_default():
        arrays = {key: sk.asarray(x) for key, x in data.items()}
        big = sk.asarray(field(5, (6, 40, 900)))
        views = {"merged": lambda x: x.reshape(6, -1), "turned": lambda x: x.T[700::-1]}
        sk.save(arrays | {key: view(big) for key, view in views.items()}, "run-7/all")
        sk.save({}, "run-7")
    data |= {key: view(field(5, (6, 40, 900))) for key, view in views.items()}
    loaded = sk.load("run-7/all", device=pair[1], placements={"d": (sk.Shard(1), sk.Replicate())})
    assert list(loaded) == list(data) and loaded["d"].placements[0] == sk.Shard(1)
    assert [key for key in data if not same_bits(loaded[key], data[key])] == []
    assert sk.load("run-7", device=pair[1]) == {}


def test_an_error_in_the_data_is_raised_and_not_saved(pair):
    with pair[0].as_default():
        sk.save(sk.ones((3, 3)), "inverse")
        with pytest.raises(np.linalg.LinAlgError):
            sk.save({"good": sk.ones(3), "bad": sk.linalg.inv(sk.ones((1, 3, 3)))}, "inverse")
        assert same_bits(sk.load("inverse"), np.ones((3, 3)))


@pytest.mark.parametrize("name", ["", "/etc/x", "../x", "a/../../x", "a//b", ".skerry/x", "a\0"])
def test_names_cannot_escape(pair, name):
    with pytest.raises(ValueError, match="cannot name a saved array"):
        sk.save(sk.ones(3, device=pair[0]), name)
    with pytest.raises(ValueError, match="cannot name a saved array"):
        sk.load(name, device=pair[0])


def test_what_is_missing_is_said(pair, mesh):
    sk.save(sk.ones(3, device=pair[0]), "another")
    with pytest.raises(sk.StoreError, match="nothing is saved as 'never'"):
        sk.load("never", device=pair[0])
    with pytest.raises(sk.StoreError, match="this mesh has no store"):
        sk.save(sk.ones(3), "x")


def test_a_version_restores_into_any_layout_until_it_is_replaced(pair):
    program, data = pair[0]._program, field(6, (6, 40, 900)).reshape(6, -1)
    x = sk.asarray(data.reshape(6, 40, 900), device=pair[0]).reshape(6, -1)
    with program.lock:
        version = saving._commit(program, "exact", {None: x._get()})
        again = sk.Array(saving._fetch(version, None, x._get().layout, program))
    assert again._get().layout is x._get().layout and same_bits(again, data)
    sk.save(x + 1, "exact")
    with program.lock, pytest.raises(sk.StoreError, match="replaced or removed"):
        saving._fetch(version, None, x._get().layout, program)


def test_a_dry_run_loads_records_and_counts_a_save(tmp_path):
    def job(dry_run):
        with sk.Mesh(
            (2, 2),
            machines=2,
            store=begun(tmp_path),
            shard_above=0,
            dry_run=dry_run,
            sandbox=False,
            past_writes=dry_run,
        ) as mesh:
            sk.save(sk.full((301, 703), float(dry_run)), "x")
            return sk.load("x").shape, mesh.stats().bytes_moved

    real, before = job(False), sorted(tmp_path.rglob("*"))
    assert job(True) == real and real[1] > 0
    assert sorted(tmp_path.rglob("*")) == before


def test_one_folder_warns_once_and_other_programs_open_it(tmp_path):
    with sk.Mesh((2, 1), store=begun(tmp_path)), warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        sk.save(sk.zeros(3), "run/fields")
        sk.save({"t": sk.asarray(field(7)), "n": sk.arange(5)}, "run/fields")
        sk.save(sk.zeros(3), "run/fields/deeper")  # must not write through the link
        assert [(w.filename, "one copy" in str(w.message)) for w in caught] == [(__file__, True)]
    assert np.array_equal(zarr.open_group(tmp_path / "run/fields", mode="r")["t"][:], field(7))
    dataset = xarray.open_zarr(tmp_path / "run/fields", consolidated=False, chunks=None)
    assert np.array_equal(dataset.t, field(7)) and list(dataset.n) == [0, 1, 2, 3, 4]
    assert sorted(x.name for x in (tmp_path / "run/fields").iterdir()) == ["n", "t", "zarr.json"]
    with sk.Mesh(2, machines=2, store=begun(f"file://{tmp_path}")), warnings.catch_warnings():
        warnings.simplefilter("error")
        sk.save(sk.load("run/fields")["t"], "copy")
    assert np.array_equal(zarr.open_array(tmp_path / "copy/data", mode="r")[:], field(7))


def test_a_save_that_is_overtaken_leaves_the_link_to_the_one_that_won(tmp_path, monkeypatch):
    store, finish = begun(f"file://{tmp_path}"), StagedWrite.finish

    def save_again_first(staged_write):
        monkeypatch.undo()
        with sk.Mesh(1, store=store):
            sk.save(sk.arange(7), "x")
        finish(staged_write)

    with sk.Mesh(1, store=store):
        monkeypatch.setattr(StagedWrite, "finish", save_again_first)
        sk.save(sk.zeros(3), "x")
        assert same_bits(sk.load("x"), np.arange(7))
    assert np.array_equal(zarr.open_array(tmp_path / "x/data", mode="r")[:], np.arange(7))


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
def test_a_write_does_not_take_the_place_of_a_store_in_s3(s3, monkeypatch):
    for variable, value in s3.items():
        monkeypatch.setenv(variable, value)
    with sk.Mesh(2, store=(url := "s3://ocean/spared")):
        sk.save(sk.arange(4), "thesis")
        bucket = ObjectStore(S3Store.from_url(url, client_options={"allow_http": True}))
        with pytest.raises(ValueError, match="would delete them all"):
            xarray.Dataset({"q": ("i", sk.zeros(3))}).to_zarr(bucket, mode="w")
        assert sk.load("thesis").tolist() == [0, 1, 2, 3]


def test_s3(s3, monkeypatch, capsys):
    for variable, value in s3.items():
        monkeypatch.setenv(variable, value)
    url = "s3://ocean/lab"
    with sk.Mesh((2, 1), machines=2, store=begun(url)):
        sk.save(sk.zeros(3), "run/fields")
        sk.save({"t": sk.asarray(field(8))}, "run/fields")
        assert same_bits(sk.load("run/fields", placements=(sk.Shard(1),) * 2)["t"], field(8))
    assert main(["store", "verify", url]) == 0
    location = capsys.readouterr().out.split()[-1]
    bucket = ObjectStore(S3Store.from_url(location, client_options={"allow_http": True}))
    assert np.array_equal(xarray.open_zarr(bucket, consolidated=False, chunks=None).t, field(8))
    assert main(["store", "rm", url, "run/fields"]) == 0
    left = S3Store.from_url(url, client_options={"allow_http": True}).list().collect()
    assert [blob["path"] for blob in left if not blob["path"].startswith("records/")] == []


@settings(max_examples=150, deadline=None)
@given(st.data())
def test_blocks_are_whole_chunks_and_near_the_shards_in_size(data):
    mesh = tuple(data.draw(st.lists(st.integers(1, 32), min_size=1, max_size=2)))
    shape = data.draw(st.lists(st.integers(0, 20000), min_size=1, max_size=4))
    choices = st.sampled_from([sk.Replicate(), *map(sk.Shard, range(len(shape)))])
    layout, other = (Layout.of(mesh, shape, [data.draw(choices) for _ in mesh]) for _ in "ab")
    grid = grid_for(Spec(layout, np.dtype(float)))
    assert np.prod(grid.inner, dtype=object) * 8 <= 2**20
    assert np.prod(grid.chunk, dtype=object) * 8 <= 2**30
    assert all(side % inner == 0 for side, inner in zip(grid.chunk, grid.inner, strict=True))
    small = grid_for(Spec(layout, np.dtype(float)), appends=False)
    assert small.layout is grid.layout and np.prod(small.chunk, dtype=object) * 8 <= 8 * 2**20
    assert grid.layout.largest <= max(1.3 * layout.largest, 2**17)
    for dim, side in zip(grid.layout.dims, grid.chunk):
        assert all(cut % side == 0 or cut == dim.size for cut in dim.cuts)
    assert reading_layout(other, grid.inner).shape == tuple(shape)


def test_workers_save_and_load_without_importing_zarr(tmp_path):
    code = f"""
        with sk.Mesh(1, store={begun(tmp_path.as_uri())!r}):
            sk.save(sk.ones(3), "x")
            has_zarr = lambda _, x: x * ("zarr" in __import__("sys").modules)
            print(int(sk.local_map(has_zarr, sk.load("x"), placements=(sk.Replicate(),)).sum()))
        """
    assert subprocess.check_output([sys.executable, *script(code)], text=True) == "0\n"


@pytest.mark.parametrize(
    ("shape", "placements", "merged"),
    [
        ((37, 301, 203), (sk.Shard(1), sk.Shard(2)), (37, -1)),
        ((3, 901, 803), (sk.Shard(0), sk.Shard(2)), (3, -1)),
        ((37, 301, 203), (sk.Shard(2), sk.Shard(1)), (-1,)),
        ((37, 301, 203), (sk.Replicate(), sk.Shard(1)), (-1, 203)),
        ((5, 3, 7), (sk.Shard(1), sk.Shard(2)), (5, -1)),
    ],
)
def test_a_reshaped_array_is_saved_in_slabs(pair, monkeypatch, shape, placements, merged):
    monkeypatch.setattr(saving, "_MOVED_AT_ONCE", 0)
    data = np.random.default_rng(0).random(shape)
    x = sk.asarray(data, placements=placements, device=pair[0]).reshape(merged)
    assert not x._get().layout.plain
    sk.save(x, "slabs")
    assert same_bits(sk.load("slabs", device=pair[1]), data.reshape(merged))


def test_a_save_after_a_reshape_takes_about_one_shard(tmp_path):
    with sk.Mesh((2, 2), store=begun(tmp_path.as_uri())) as mesh:
        x = (sk.random.default_rng(0).random((64, 600, 600)).reshape(64, -1) + 1).persist()
        sk.save(x, "x")
        assert not x._get().layout.plain and mesh.stats().bytes_moved > x.nbytes / 4
        assert mesh.stats().peak_bytes < 1.5 * x.nbytes / 4


def test_a_dry_run_loads_from_the_chunks_that_it_would_have_saved(tmp_path):
    def moved(dry_run):
        with sk.Mesh(
            2, store=begun(tmp_path.as_uri()), dry_run=dry_run, sandbox=False, past_writes=dry_run
        ) as mesh:
            sk.save(sk.ones((61, 61, 13, 40)), "x")
            before = mesh.stats().bytes_moved
            sk.load("x", placements=[sk.Shard(3)]).persist()
            return mesh.stats().bytes_moved - before

    assert moved(True) == moved(False) > 0


def test_reading_a_load_that_is_over_the_limit_does_not_decode_it_for_every_tile(tmp_path):
    data = np.random.default_rng(0).random((3000, 1001))
    with sk.Mesh(2, store=begun(tmp_path.as_uri()), memory_limit=6 << 20) as mesh:
        sk.save(sk.asarray(data), "x")
        assert same_bits(sk.load("x", placements=[sk.Replicate()]), data)
        assert mesh.stats().bytes_read < 5 * data.nbytes
