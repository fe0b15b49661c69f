"""A failure never becomes a value, whatever the user's code or ours catches."""

import multiprocessing
import os
import signal
import threading
import time

import numpy as np
import pytest

import skerry as sk

ROWS = (sk.Shard(0),)


def test_a_bare_except_does_not_see_a_sigterm():
    def fit(rows):
        try:
            os.kill(os.getpid(), signal.SIGTERM)
            time.sleep(5)
        except BaseException:
            return rows * np.nan

    with sk.Mesh(2), pytest.raises(sk.MeshError, match="told to stop"):
        sk.apply_gufunc(fit, "(i)->(i)", sk.ones((4, 4)), output_dtypes=float).to_numpy()


def test_a_process_that_a_function_forked_dies_of_sigterm_and_the_rank_does_not():
    def model(comm):
        context = multiprocessing.get_context("fork")
        has_begun = context.Event()
        child = context.Process(target=lambda: (has_begun.set(), time.sleep(60)))
        child.start()
        has_begun.wait()
        child.terminate()
        child.join()
        return np.array([child.exitcode])

    with sk.Mesh(1):
        assert sk.local_map(model, placements=ROWS).to_numpy() == [-signal.SIGTERM]


def test_any_error_halfway_through_a_collective_fails_the_mesh():
    """If the ranks went on, the second sum would take the first one's terms."""

    def model(comm):
        def short_of_memory(*_):
            del comm._fold
            raise MemoryError

        if comm.rank == 0:
            comm._fold = short_of_memory
        try:
            return comm.all_reduce(np.ones(1))
        except MemoryError:
            return comm.all_reduce(np.zeros(1))

    with sk.Mesh(2), pytest.raises(sk.MeshError, match=r"broke off(.|\n)*MemoryError"):
        sk.local_map(model, placements=ROWS)


def test_a_mistake_in_a_collectives_arguments_can_be_caught():
    def model(comm):
        try:
            return comm.all_reduce(np.ones(1), op="mode")
        except ValueError:
            return comm.all_reduce(np.ones(1))

    with sk.Mesh(2):
        assert sk.local_map(model, placements=ROWS).to_numpy().tolist() == [2, 2]


@pytest.mark.parametrize("read", [str, "{:.1f}".format, "{}".format])
def test_the_text_of_a_number_raises_once_its_mesh_has_closed(read):
    with sk.Mesh(1):
        total = sk.ones(3).sum()
    with pytest.raises(sk.MeshError, match="closed"):
        read(total)
    assert "closed" in repr(total) and "closed" in total._repr_html_()


def test_threads_that_each_take_an_argument_from_the_others_mesh_do_not_wait_for_ever():
    with sk.Mesh(1) as first, sk.Mesh(1) as second:
        outcomes, until = [], time.monotonic() + 2

        def work(ours, theirs, fraction):
            x, q = sk.arange(101.0, device=ours), sk.asarray(fraction, device=theirs)
            while time.monotonic() < until:
                try:
                    outcomes.append(float(sk.quantile(x, q)) == 100 * fraction)
                except Exception as error:
                    outcomes.append("two different meshes" in str(error))

        pairs = (first, second, 0.5), (second, first, 0.25)
        threads = [threading.Thread(target=work, args=pair, daemon=True) for pair in pairs]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join(60)
        assert not any(thread.is_alive() for thread in threads)
        assert outcomes and all(outcomes)
