"""Writes choose zstd's level by trial, and small variables go together."""

import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr
import zstandard

import skerry as sk
from skerry.api.functions import products
from skerry.driver.data import sinks
from skerry.io.formats import codecs
from skerry.io.formats.codecs import Codec
from skerry.io.formats.writing import targets
from skerry.io.formats.zarr import plain

OPEN = (Codec("zstd", {"level": 0}),)
SIZE = 2**19


def noise(size=SIZE):
    return 288 + np.random.default_rng(0).standard_normal(size)


@pytest.mark.parametrize(
    ("chunk", "level"),
    [
        (noise().astype("f4"), 1),
        (noise().round(2).astype("f4"), 2),
        (noise().round(2), 0),
        (np.full(SIZE, np.nan), 0),
    ],
)
def test_a_level_is_lowered_only_if_the_chunk_hardly_grows(chunk, level):
    assert codecs.quickest_like(OPEN, chunk) == (Codec("zstd", {"level": level}),)
    chosen = (Codec("zstd", {"level": 5}),)
    assert codecs.quickest_like(chosen, chunk) == chosen


@pytest.mark.parametrize("checksum", [False, True])
def test_anomalies_that_need_short_matches_get_a_quicker_setting_too(checksum):
    years = noise(20 * 2**16).round(2).astype("f4").reshape(20, -1)
    chunk = (years - years.mean(0))[:10]
    usual = (Codec("zstd", {"level": 0, "checksum": checksum}),)
    stored = codecs.encode(quick := codecs.quickest_like(usual, chunk), chunk)
    assert quick[0].setting["min_match"] == 5
    assert len(stored) < 1.02 * len(codecs.encode(usual, chunk))
    assert zstandard.get_frame_parameters(stored).has_checksum == checksum
    assert numcodecs.Zstd().decode(stored) == chunk.tobytes()


def test_a_blocks_level_does_not_depend_on_when_its_thread_runs(tmp_path, monkeypatch):
    array = zarr.create_array(tmp_path, shape=(8 * SIZE,), chunks=(SIZE,), dtype="f4")
    target, levels = targets.ZarrTarget(array), []
    keys = [(slice(k * SIZE, (k + 1) * SIZE, 1),) for k in range(8)]
    monkeypatch.setattr(plain, "assign", lambda _, x, *__: levels.append(x.pipeline[0].setting))
    monkeypatch.setattr(array.store, "sync", lambda _: None, raising=False)
    for key in keys:
        target.foresee(key, noise().astype("f4"))
    for key in reversed(keys):
        target.write(key, None)
    assert [x["level"] for x in reversed(levels)] == [0, 0, 0, 1, 1, 1, 1, 1]


def test_a_rerun_writes_the_same_files(tmp_path):
    values = noise(24 * SIZE).round(2).astype("f4")
    with sk.Mesh(1):
        for name in "ab":
            sk.to_zarr(sk.asarray(values), tmp_path / name, chunks=(SIZE,))
    a, b = ([x.read_bytes() for x in sorted(tmp_path.glob(f"{name}/c/*"))] for name in "ab")
    usual = {bytes(codecs.encode(OPEN, x)) for x in values.reshape(24, -1)}
    assert a == b and 0 < len(usual.intersection(a)) < 24
    np.testing.assert_array_equal(zarr.open_array(tmp_path / "a")[:], values)


def test_small_variables_are_written_in_one_step(mesh, tmp_path, monkeypatch):
    steps, run = [], sinks._run
    monkeypatch.setattr(sinks, "_run", lambda *args: steps.append(len(args[1])) or run(*args))
    ds = xr.Dataset({f"v{k}": ("x", sk.arange(50.0) + k) for k in range(5)})
    ds.to_zarr(tmp_path, consolidated=False)
    assert steps == [5]
    xr.testing.assert_equal(xr.open_zarr(tmp_path, consolidated=False, chunks=None), ds.compute())


def test_a_weighted_mean_waits_only_for_its_weights(mesh, tmp_path, monkeypatch):
    asked, ask = set(), products._has_infinities
    monkeypatch.setattr(products, "_has_infinities", lambda x: asked.add(x.shape) or ask(x))
    values = noise((60, 40, 50))
    values[3, 4, 5] = np.nan
    plain_ = xr.DataArray(values, dims=("t", "y", "x"), name="sst")
    plain_.to_zarr(tmp_path, encoding={"sst": {"chunks": (5, 40, 50)}}, consolidated=False)
    sst = xr.open_zarr(tmp_path, chunked_array_type="skerry", consolidated=False).sst
    weights = xr.DataArray(np.arange(40.0), dims="y")
    mean = sst.weighted(weights).mean(("y", "x"))
    xr.testing.assert_allclose(mean.compute(), plain_.weighted(weights).mean(("y", "x")))
    assert asked == {(40,)}
