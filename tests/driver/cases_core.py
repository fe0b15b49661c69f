"""Wrong answers, lost meshes and broken promises in the scheduler, the stages and the workers.

Every case uses the default thresholds and the public API.
"""

import contextlib
import logging
import signal
import threading
import time
import warnings

import numpy as np
import zarr
from numpy.lib.stride_tricks import sliding_window_view

import skerry as sk
from skerry.system import syscalls
from tests.support.cases import case, main

warnings.simplefilter("ignore")
logging.getLogger("skerry").setLevel(logging.ERROR)


def same(found, wanted):
    wrong = found != wanted
    assert not wrong.any(), (
        f"{wrong.sum()} of {wrong.size} differ, as {found[wrong][0]} for {wanted[wrong][0]}"
    )


def same_bits(first, second):
    first, second = (np.ascontiguousarray(x).reshape(-1) for x in (first, second))
    bytes_differ = first.view(np.uint8) != second.view(np.uint8)
    wrong = bytes_differ.reshape(first.size, -1).any(axis=1)
    assert not wrong.any(), f"{wrong.sum()} of {wrong.size} elements have other bits"


def fused_and_not(program, shape=2):
    found = []
    for fuse in (True, False):
        with sk.Mesh(shape, fuse=fuse):
            found.append(program().to_numpy())
    return found


def with_nans_of_both_signs(shape, share):
    """On x86, NumPy's own 0 / 0 and inf - inf are negative NaNs, and np.nan is a positive one."""
    rng = np.random.default_rng(0)
    data = rng.normal(size=shape)
    data[rng.random(shape) < share] = np.nan
    data[rng.random(shape) < share] = -np.nan
    return data


@case("wrong", seconds=240)
def first_and_last_rows_are_swapped_on_a_long_mesh_axis():
    """Guarantee 1: integers, data movement and `+ - * /` match NumPy bit for bit."""
    rng = np.random.default_rng(0)
    daily = rng.integers(0, 99, (6500, 40)).astype(float)
    field = rng.integers(0, 99, (50, 6500)).astype(float)
    zarr.create_array("daily.zarr", data=daily, chunks=(100, 40))
    zarr.create_array("field.zarr", data=field, chunks=(50, 100))

    def change(daily, field):
        y = field - (2 * daily)[:50].sum(axis=1, keepdims=True)
        return y[-1] - y[0]

    with sk.Mesh(65):
        found = change(sk.open_zarr("daily.zarr"), sk.open_zarr("field.zarr")).to_numpy()
    same(found, change(daily, field))


@case("crash")
def an_empty_piece_under_a_stencil_ends_the_mesh():
    """Guarantee 1: this is plain NumPy, and `fuse=False` runs it."""
    rng = np.random.default_rng(0)
    sst, area = rng.random((12, 360, 720)), rng.random((360, 720))

    def gradient(sst, area, start):
        spin_up = sst[:start] * area
        joined = np.concatenate([spin_up, sst[start:] * 2])
        return spin_up, np.roll(joined, 1, axis=2) - joined

    with sk.Mesh(2):
        given = sk.asarray(sst), sk.asarray(area)
        for start in (1, 0):
            _, found = gradient(*given, start)
            same(found.to_numpy(), gradient(sst, area, start)[1])


@case("crash")
def a_function_that_calls_seterr_ends_the_mesh_later():
    """A function's `np.seterr` has no effect on later work."""

    def strict_root(block):
        np.seterr(all="raise")
        return np.sqrt(block)

    data = np.ones((1000, 1000))
    data[0, 0], data[-1, 0] = np.inf, -np.inf
    with sk.Mesh(2):
        x = sk.asarray(data)
        assert np.isnan(float(x.sum()))
        sk.apply_gufunc(strict_root, "()->()", abs(x), output_dtypes=float).persist()
        assert np.isnan(float(x.sum()))
        assert float(np.exp(-800 * x[1:-1]).max()) == 0


@case("crash")
def a_function_that_raises_memory_error_ends_the_mesh():
    """A function's `MemoryError` spoils its own result, and the mesh carries on."""

    def slip(block):
        return block + np.zeros((10**9, 10**9)).sum()  # more than any address space

    with sk.Mesh(2):
        x = sk.asarray(np.ones((1000, 1000)))
        try:
            sk.apply_gufunc(slip, "()->()", x, output_dtypes=float).to_numpy()
        except Exception as error:
            assert "allocate" in str(error), error
        assert float(x.sum()) == 10**6


@case("hang", seconds=400, measured=True)
def a_lost_worker_goes_unnoticed_while_a_long_loop_on_a_file_is_planned():
    """A worker's death is reported within 30 s, while 42,000 operations are planned as one
    batch."""
    zarr.create_array("field.zarr", data=np.ones((2000, 2000)), chunks=(100, 500))
    with sk.Mesh(2, memory_limit="8 MiB") as mesh:
        x, worker = sk.open_zarr("field.zarr"), syscalls.pidfd_open(mesh.workers[1].pid)
        for _ in range(6000):
            x = x + 0.1 * (np.roll(x, 1, 0) + np.roll(x, -1, 1) - 2 * x)
        (killer := threading.Timer(1, syscalls.pidfd_send_signal, (worker, signal.SIGKILL))).start()
        killed = time.monotonic() + 1
        with contextlib.suppress(sk.MeshError):
            float(x.sum())
        killer.join()
        late = time.monotonic() - killed
    assert late < 30, f"the error came {late:.0f} s after the worker died"


@case("promise")
def the_same_where_gives_other_nans_the_second_time():
    """Guarantee 2: "the same bits, whatever the timing, the fusion or the transport"."""
    data = with_nans_of_both_signs((100, 1000), 0.1)
    with sk.Mesh(2):
        single, double = sk.asarray(data.astype(np.float32)), sk.asarray(data)
        mask = sk.asarray(np.isnan(data))
        same_bits(*(np.where(mask, single, double).to_numpy() for _ in range(2)))


@case("promise")
def the_sign_of_a_rolling_sums_nan_depends_on_fusion():
    """Guarantee 2. This is seed 27701100."""
    data = with_nans_of_both_signs((600, 1000), 0.1)
    same_bits(*fused_and_not(lambda: sliding_window_view(sk.asarray(data), 5, 1).sum(-1)[:, 3:101]))


@case("promise")
def the_signs_of_a_transforms_nans_depend_on_fusion():
    """Guarantee 2."""
    data = with_nans_of_both_signs((301, 1500), 0.001)
    data[np.random.default_rng(1).random(data.shape) < 0.001] = np.inf
    same_bits(*fused_and_not(lambda: np.fft.irfft(sk.asarray(data), axis=1)[::3].copy()))


@case("promise")
def a_partial_product_of_complex_numbers_has_two_values():
    """docs/accuracy.md: "a partial has one value, however it is viewed or moved"."""
    z = np.exp(1j * np.random.default_rng(0).normal(size=(300, 1500)))
    with sk.Mesh(2):
        p = sk.asarray(z, placements=(sk.Shard(1),)).prod(axis=1)
        same_bits(np.array([complex(p[k]) for k in range(40)]), p.to_numpy()[:40])


@case("promise")
def a_maximum_across_workers_takes_the_wrong_zero():
    """docs/accuracy.md: "Where `0.0` ties with `-0.0`, `max` gives the first of those and `min` the
    second."
    """
    data = np.zeros((1000, 1000))
    data[500:] = -0.0
    with sk.Mesh(2):
        x = sk.asarray(data, placements=(sk.Shard(0),))
        found = float(x.max()), float((-x).min())
    assert np.signbit(found).tolist() == [False, True], f"max and min are {found}"


@case("promise")
def sorting_along_an_axis_that_is_split_in_two_takes_two_and_a_half_shards():
    """docs/memory.md: `x = sort(x)` along a split axis takes "about 1.2 to 1.4 shards", even if
    that axis is split just two ways."""

    def resident(mesh):
        texts = [open(f"/proc/{worker.pid}/status").read() for worker in mesh.workers]
        return max(int(text.split("VmHWM:")[1].split()[0]) * 1024 for text in texts)

    with sk.Mesh((2, 2)) as mesh:
        mesh.wait()
        before = resident(mesh)
        x = sk.random.default_rng(0).random((8000, 8000)).persist()
        x = np.sort(x, axis=1)
        x.persist()
        shards = (resident(mesh) - before) / (x.nbytes / 4)
    assert shards < 1.6, f"a worker held {shards:.2f} shards"


@case("promise")
def an_error_outlives_the_elements_that_had_it():
    """docs/accuracy.md: an error in the data comes at a read "of anything computed from it". The
    second guarantee says that fusion changes nothing.
    """
    with sk.Mesh(2):
        x = np.linalg.inv(sk.zeros((4000, 3, 3)))
        try:
            x.to_numpy()
        except np.linalg.LinAlgError:
            x[...] = 3
        assert float(x.mean()) == 3


@case("lost")
def a_write_through_a_view_that_fits_only_by_itself_loses_the_whole_array():
    """The view could be read by itself, but its base could never be made."""
    data = np.random.default_rng(0).random((2000, 2000))
    with sk.Mesh(2, memory_limit="26 MiB", spill=False):
        x = sk.asarray(data).persist()
        with contextlib.suppress(sk.PlanError):
            x[:1500].sort(0)
        assert x[-1, -1].item() == data[-1, -1]


@case("lost")
def a_write_of_what_spill_cannot_help_loses_its_array():
    """The mesh can spill, but a long window's workspace cannot be spilled."""
    data = np.random.default_rng(0).random((3, 1_500_000))
    with sk.Mesh(2, memory_limit="40 MiB"):
        x = sk.asarray(data).persist()
        with contextlib.suppress(sk.PlanError):
            x[:, :1000] = sliding_window_view(x, 1_499_001, 1).max(-1)
        assert x[-1, -1].item() == data[-1, -1]


if __name__ == "__main__":
    main()
