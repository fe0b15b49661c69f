"""What a worker takes that no plan counts. Each process is capped, or some would take gigabytes."""

import concurrent.futures
import contextlib
import os
import resource
import threading
from pathlib import Path

import numpy as np
import zarr

import skerry as sk
from skerry.system.watchdog import comes_true
from tests.support.cases import TRIGGER, Skipped, case, known_bug, main

MIB = 2**20

LIMIT = 256 * MIB

ALLOWED = LIMIT + 160 * MIB  # beyond what an idle worker holds. The pages allow far less.


def cap_memory():
    resource.setrlimit(resource.RLIMIT_DATA, (1024 * MIB, 1024 * MIB))


def peak_of(mesh):
    """The most that any worker has held, as the kernel reports it."""
    texts = [Path(f"/proc/{worker.pid}/status").read_text() for worker in mesh.workers]
    return max(1024 * int(text.split("VmHWM:")[1].split()[0]) for text in texts)


@contextlib.contextmanager
def within_the_limit(mesh):
    """The block may be refused. It may not fail the mesh, or pass its limit. It is cancelled once
    it has passed that, or has kept to it for 100 s."""

    def is_decided():
        with contextlib.suppress(OSError, IndexError):  # A worker may have died.
            return has_ended.is_set() or peak_of(mesh) - idle > ALLOWED

    def cancel_once_decided():
        comes_true(is_decided, 100, 0.1)
        if not has_ended.is_set():
            mesh.cancel()

    idle, has_ended = peak_of(mesh), threading.Event()
    threading.Thread(target=cancel_once_decided, daemon=True).start()
    with contextlib.suppress(sk.PlanError, concurrent.futures.CancelledError):
        try:
            yield
        except sk.MeshError as error:
            cause = [line for line in str(error).splitlines() if "Error" in line][-1:]
            raise AssertionError(f"the mesh failed: {cause or error}") from None
        finally:
            has_ended.set()
    taken = peak_of(mesh) - idle
    assert taken <= ALLOWED, f"a worker took {taken // MIB} MiB under a limit of {LIMIT // MIB}"


@known_bug
@case("crash")
def one_day_of_each_year_brings_the_whole_archive_into_memory():
    """Plain use: ten years of daily maps, 7.6 GB in Zarr, are reshaped to years and days, and one
    row of one day of each year is read. That is 58 kB. The control reads the same elements as
    `x[5::365, 100]`. Expected those values, within a limit of 256 MiB."""
    cap_memory()
    days = zarr.create_array("sst", shape=(3650, 360, 720), chunks=(1, 360, 720), dtype="f8")
    for year in range(10):
        days[365 * year + 5] = np.random.default_rng(year).random((360, 720))
    with sk.Mesh(2, memory_limit=LIMIT) as mesh, within_the_limit(mesh):
        x = sk.open_zarr("sst")
        rows = x.reshape(10, 365, 360, 720)[:, 5, 100] if TRIGGER else x[5::365, 100]
        assert np.array_equal(rows.to_numpy(), days[5::365, 100])


@known_bug
@case("crash")
def a_long_filter_takes_over_ten_shards():
    """Plain use: a series of 192 MB is smoothed by `np.convolve` with 8,760 weights, a year of
    hours, under a limit of 256 MiB. The control has 101 weights. Expected the workers to keep to
    the limit, which is said to count the blocks of a long window, or a `PlanError`."""
    cap_memory()
    length = 8760 if TRIGGER else 101
    with sk.Mesh(2, memory_limit=LIMIT) as mesh, within_the_limit(mesh):
        x = sk.random.default_rng(0).random(24_000_000)
        smooth = np.convolve(x, np.full(length, 1 / length), "same")
        assert abs(float(smooth.mean()) - 0.5) < 0.01


@known_bug
@case("crash")
def a_streamed_statistic_takes_memory_in_proportion_to_the_archive():
    """At the limits: two workers stream the spread of each day's map from a Zarr array of 3 TB,
    under a limit of 256 MiB. The control has 30 GB. Expected the workers to keep to the limit, or a
    `PlanError`."""
    cap_memory()
    shape = (14_400 if TRIGGER else 144, 3600, 7200)
    zarr.create_array("sst", shape=shape, chunks=(1, 900, 1800), dtype="f8", fill_value=1.0)
    with sk.Mesh(2, memory_limit=LIMIT) as mesh, within_the_limit(mesh):
        assert not sk.open_zarr("sst").std(axis=(1, 2)).to_numpy().any()


@known_bug
@case("crash", seconds=240)
def spilled_arrays_take_every_descriptor_and_the_mesh_then_fails():
    """At the limits: under a hard `ulimit -n` of 1,024, a loop keeps its state from each of 1,300
    steps, and most of those are spilled. One is then saved, and its FFT is taken. The control
    allows 8,192 open files. Expected both to work, as the code of spill means to leave half of the
    descriptors free."""
    most = 1024 if TRIGGER else 8192
    if resource.getrlimit(resource.RLIMIT_NOFILE)[1] < most:
        raise Skipped(f"it needs {most} open files")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    sk.init_store("lab")
    first = np.random.default_rng(0).integers(0, 1000, (200, 200)).astype(float)
    with sk.Mesh(2, memory_limit="16 MiB", store="file://" + os.path.abspath("lab")) as mesh:
        states = [sk.asarray(first)]
        for step in range(1300):
            states.append(np.cumsum(states[-1] + step, axis=0) % 1009)
        mesh.wait()
        refusal = None
        try:
            sk.save(states[1], "state")
        except sk.StoreError as error:
            refusal = error
        spectrum = np.fft.fft2(states[1]).to_numpy()
    assert np.allclose(spectrum, np.fft.fft2(np.cumsum(first, axis=0) % 1009))
    assert not refusal, refusal


if __name__ == "__main__":
    main()
