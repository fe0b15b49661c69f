"""Arrays outlive a release or a replay, though their files and saves may not."""

import contextlib
import os
import shutil
import signal
import time
from unittest import mock

import numpy as np
import zarr

import skerry as sk
from skerry.driver.recovery import gaps
from tests.support.cases import TRIGGER, case, known_bug, main
from tests.support.probes import go_among_probes
from tests.support.stores import begun

DATA = np.arange(500 * 2000.0).reshape(500, 2000)


def opened():
    zarr.create_array("staged.zarr", data=DATA, chunks=(100, 2000))
    return sk.open_zarr("staged.zarr")


def save_over(name):
    with sk.Mesh(2, machines=2, store=begun("store")):
        sk.save(sk.ones(3), name)


@case("lost")
def release_keeps_a_saved_array_whose_file_has_gone():
    """P31: "even if its saves were replaced". The workers hold it, and reads work. But `secure`
    passed over what is `rereadable`, with no look at its file, and its save has no pin."""
    with sk.Mesh(2, machines=2, store=begun("store")) as mesh:
        sk.save(x := opened(), "input")
        shutil.rmtree("staged.zarr")
        assert float(x.sum()) == DATA.sum()
        if TRIGGER:
            mesh.release()
        save_over("input")
        assert np.array_equal(x.to_numpy(), DATA)


@case("lost")
def release_keeps_a_saved_array_that_a_cancellation_has_left_pending():
    """P31, likewise. `secure` looked only at stored nodes, so `release` said True for an array that
    can be had only from a save with no pin."""
    with sk.Mesh(2, machines=2, store=begun("store"), on_failure="recover") as mesh:
        sk.save(x := opened() + 1, "state")
        shutil.rmtree("staged.zarr")
        if TRIGGER:
            os.kill(mesh.workers[1].pid, signal.SIGKILL)
            mesh.cancel()
        assert mesh.release()
        save_over("state")
        assert np.array_equal(x.to_numpy(), DATA + 1)


@case("promise")
def array_with_an_error_does_not_keep_a_released_mesh_from_coming_back():
    """P31 and P38. `_needs_no_copy` has a value with an error worked out again, though its lineage
    needs a file. If that had gone, every other array raised `MeshError` too."""
    with sk.Mesh(2, machines=2, store=begun("store")) as mesh:
        sound = sk.asarray(DATA)
        mistake = (opened() + 1)[sk.asarray([10**7 if TRIGGER else 0])]
        mesh.release()
        shutil.rmtree("staged.zarr")
        assert np.array_equal(sound.to_numpy(), DATA)
        del mistake


@case("promise")
def array_whose_function_failed_does_not_keep_a_released_mesh_from_coming_back():
    """P31 and P38. The function is run again, and its sound blocks now differ."""

    def scaled(block):
        assert block[0, 0] or not TRIGGER
        return block * np.load("scale.npy")

    go_among_probes()
    np.save("scale.npy", 1.0)
    with sk.Mesh(2, machines=2, store=begun("store")) as mesh:
        sound = sk.asarray(DATA)
        mistake = sk.map_blocks(scaled, sound, dtype=float)
        mesh.release()
        np.save("scale.npy", 2.0)
        assert np.array_equal(sound.to_numpy(), DATA)
        del mistake


@case("lost")
def release_with_no_store_keeps_the_only_copy_of_a_file():
    with sk.Mesh(2) as mesh:
        x = opened().persist(copy=False)
        shutil.rmtree("staged.zarr")
        assert not mesh.release()
        assert np.array_equal(x.to_numpy(), DATA)


def slowly(block):
    time.sleep(3 * (block.size > 1))
    return block + 1


@case("lost", seconds=240, long=True)
def persisted_array_keeps_the_copy_that_a_replay_made():
    """P57 and P26. `persist` takes a replay's `is_halfway` checkpoint for its copy. A later
    replay's `keep_progress` discarded those that no *stored* node needs, and so that of an array
    which a cancellation has left pending."""

    def lose_all_workers():
        for worker in mesh.workers:
            with contextlib.suppress(ProcessLookupError):
                os.kill(worker.pid, signal.SIGKILL)

    with sk.Mesh(
        2, store=begun(f"file://{os.getcwd()}/store"), on_failure="recover", audit=0
    ) as mesh:
        x = sk.map_blocks(slowly, opened().rechunk(-1), dtype=float)
        for _ in range(2):  # From the second fault on, a replay makes checkpoints.
            x.persist(copy=False)
            lose_all_workers()
            mesh.wait()
        x.persist()
        shutil.rmtree("staged.zarr")
        lose_all_workers()
        if TRIGGER:
            mesh.cancel()
        other = sk.map_blocks(slowly, sk.ones(x.shape), dtype=float).persist(copy=False)
        lose_all_workers()
        assert float(other.max()) == 2
        assert np.array_equal(x.to_numpy(), DATA + 1)


def recovers_from_its_save(formula):
    with sk.Mesh(2, machines=2, store=begun("store")) as mesh:
        sk.save(y := formula(opened()), "result")
        shutil.rmtree("staged.zarr")
        assert np.array_equal(y.to_numpy(), formula(DATA[:500]))
        os.kill(mesh.workers[1].pid, signal.SIGKILL)
        mesh.recover()
        with mock.patch.object(gaps, "fetched", wraps=gaps.fetched) as fetched:
            assert np.array_equal(y.to_numpy(), formula(DATA[:500]))
        assert fetched.call_count <= 1, f"it was fetched {fetched.call_count} times"


@case("promise")
def replay_starts_from_the_save_of_a_sum_over_a_file():
    """P30. A partial is saved reduced, so its terms are copied beside the save."""
    recovers_from_its_save(lambda x: x.sum(0) if TRIGGER else x + 1)


@case("promise")
def replay_starts_from_the_save_of_a_view():
    """P30, likewise. A view is not stored, so it is fetched in place of its base."""
    recovers_from_its_save(lambda x: (x + 1)[1:].T if TRIGGER else x + 1)


@known_bug
@case("promise")
def replay_of_a_slice_starts_from_the_save_of_a_transposed_file():
    """P30. The file has gone since the save. In the control no worker is lost."""
    with sk.Mesh(2, machines=2, store=begun("store")) as mesh:
        sk.save(y := opened().T, "result")
        shutil.rmtree("staged.zarr")
        assert np.array_equal(y[1:].to_numpy(), DATA.T[1:])
        if TRIGGER:
            os.kill(mesh.workers[1].pid, signal.SIGKILL)
            mesh.recover()
        assert np.array_equal(y[1:].to_numpy(), DATA.T[1:])


if __name__ == "__main__":
    main()
