"""What is computed again, in place of being stored."""

import math

import numpy as np
import pytest
import reanalysis
import zarr

import skerry as sk
from skerry.plan.stages import Stage
from tests.driver.passes.support import SHAPE, SHARD, archive, steps, watching


def test_a_file_is_read_twice_rather_than_spilled(tmp_path):
    with sk.Mesh(4, dry_run=True, sandbox=False, memory_limit="64 MiB") as mesh:
        x = archive(tmp_path, (4000, 300, 400), (5, 300, 400))
        mesh._program.compute([sk.exp(x).std(axis=0, dtype="f8")._value])
        stats = mesh.stats()
    assert (stats.bytes_read, stats.bytes_spilled) == (2 * x.nbytes, 0)


def test_a_loop_is_not_computed_from_its_start_on_every_turn():
    with (
        sk.Mesh(4, dry_run=True, sandbox=False, memory_limit=SHARD // 2) as mesh,
        watching(mesh) as seen,
    ):
        x = sk.random.default_rng(0).random(SHAPE)
        for _ in range(200):
            x = sk.tanh(x) * 3 - 1
            mesh._program.compute([x.sum()._value])
    assert max(len(stage.members) for each in seen for stage in steps(each, Stage)) < 100


@pytest.mark.parametrize(
    "formula",
    [
        lambda x: x.sum(axis=1),
        lambda x: np.nanmean(x, axis=1),
        lambda x: x.max(axis=1) - np.roll(x, 1, 3).min(axis=1),
        lambda x: x.reshape(-1, 3, 75, 2, 101, 2).mean(axis=(3, 5)),
    ],
)
def test_a_large_sum_of_few_terms_is_written_as_it_is_computed(tmp_path, formula):
    values = np.random.default_rng(0).standard_normal((481, 3, 150, 202), "f4")
    zarr.create_array(tmp_path / "in", data=values, chunks=(2, 3, 150, 202), compressors=None)
    with sk.Mesh(2, fuse=False):
        want = formula(sk.open_zarr(tmp_path / "in")).to_numpy()
    with sk.Mesh(2, memory_limit="20 MiB") as mesh:
        result = formula(sk.open_zarr(tmp_path / "in"))
        sk.to_zarr(result, tmp_path / "out", chunks=(2, *result.shape[1:]))
        del result
        assert not mesh.stats().bytes_spilled and mesh.stats().bytes_read < 1.1 * values.nbytes
    np.testing.assert_array_equal(zarr.open_array(tmp_path / "out")[:], want)


@pytest.mark.parametrize("count", [1, 3, 5])
def test_a_turn_of_stencils_is_computed_once_and_written_in_place(tmp_path, count):
    """The forecast is spilled, and so is the analysis, or three passes would each compute it."""
    shape, options = (32, 8, 724, 722), {"dry_run": True, "sandbox": False, "past_writes": True}
    nbytes = 8 * math.prod(shape)
    with sk.Mesh((2, 2), store=tmp_path.as_uri(), memory_limit=nbytes // 8, **options) as mesh:
        sk.save(reanalysis.inputs(sk, shape, 0), "inputs")
        x, before = sk.load("inputs"), mesh.stats().bytes_spilled
        state = x["ensemble"]
        for cycle in range(2):
            with watching(mesh) as seen:
                for _ in range(count):
                    state = reanalysis.forecast(sk, state, x["u"], x["v"], x["ocean"])
                state = reanalysis.analysis(sk, state, x["observed"][cycle], x["precision"])
                state.max().persist()
            stages = [stage for each in seen for stage in steps(each, Stage)]
            assert sum(len(stage.members) > 20 * count for stage in stages) == 1
            assert max(each.peak for each in seen) < nbytes // 8
        assert mesh.stats().bytes_spilled - before < 2 * 2.1 * nbytes


def test_no_turn_of_a_loop_on_disk_computes_the_turn_before():
    with sk.Mesh(4, dry_run=True, sandbox=False, memory_limit=SHARD // 2) as mesh:
        x, lengths = sk.random.default_rng(0).random(SHAPE).persist(), set()
        for _ in range(6):
            with watching(mesh) as seen:
                x = x + 0.1 * (sk.roll(x, 1, 0) + sk.roll(x, -1, 0) - 2 * x)
                mesh._program.compute([x.sum()._value])
            lengths.add(sum(len(stage.members) for each in seen for stage in steps(each, Stage)))
    assert len(lengths) == 1


STREAMS = {
    "rolling mean": lambda x: np.lib.stride_tricks.sliding_window_view(x, 31, axis=0).mean(-1),
    "regrid": lambda x: (y := x[:, np.arange(0, 300, 2)]) + 0.3 * (x[:, np.arange(1, 300, 2)] - y),
}


@pytest.mark.parametrize("name", STREAMS)
def test_a_write_streams_its_files_though_there_is_room_for_them(tmp_path, name):
    with sk.Mesh(4, dry_run=True, sandbox=False, past_writes=True, memory_limit="16 GiB") as mesh:
        x = archive(tmp_path / "in", (8000, 300, 400), (5, 300, 400))
        sk.to_zarr(y := STREAMS[name](x), tmp_path / "out", chunks=(5, *y.shape[1:]))
        del y
        stats = mesh.stats()
    assert stats.peak_bytes < x.nbytes / 4 / 4 and stats.bytes_read < 1.1 * x.nbytes


@pytest.mark.parametrize("work", [lambda x: x - x.mean(0), lambda x: x - sk.roll(x, 1, 2)])
def test_but_not_if_it_would_decode_them_again(tmp_path, work):
    with sk.Mesh(4, dry_run=True, sandbox=False, past_writes=True, memory_limit="16 GiB") as mesh:
        zarr.create_array(tmp_path / "in", shape=(8000, 300, 400), chunks=(5, 300, 100), dtype="f4")
        x = sk.open_zarr(tmp_path / "in", placements=(sk.Shard(2),))
        sk.to_zarr(work(x), tmp_path / "out", chunks=(5, 300, 100))
        assert mesh.stats().bytes_read == x.nbytes


def test_maps_that_are_reordered_are_computed_a_few_times_rather_than_spilled(tmp_path):
    shape, chunks = (40, 20, 1000, 1200), (1, 5, 200, 300)
    with sk.Mesh(2, dry_run=True, sandbox=False, past_writes=True, memory_limit="1 GiB") as mesh:
        zarr.create_array(tmp_path / "in", shape=shape, chunks=chunks, dtype="f4")
        x = sk.open_zarr(tmp_path / "in", placements=(sk.Shard(0),))
        y = np.roll(x, 600, 3)[:, :, np.arange(1000) * 7 % 1000]
        sk.to_zarr(y, tmp_path / "out", chunks=chunks)
        del y
        stats = mesh.stats()
    assert (stats.bytes_spilled, stats.bytes_read) == (0, x.nbytes)
