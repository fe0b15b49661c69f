"""Which functions a replacement may repeat, and what a cancel must let finish."""

import contextlib
import importlib
import os
import signal
import sys
import textwrap
import threading
import time
from concurrent.futures import CancelledError
from pathlib import Path

import numpy as np
import scipy.special

import skerry as sk
from tests.support.cases import TRIGGER, case, main
from tests.support.probes import probes_in


@case("promise")
def successor_follows_skerrys_own_special_function():
    """P130. A dropped result of `scipy.special` costs no restart, since it wrote no file."""
    with sk.Mesh(2, machines=2, on_failure="recover") as mesh:
        state = sk.cumsum(sk.ones((8000, 1000)), axis=1).persist()
        float((scipy.special.erf if TRIGGER else np.tanh)(state).sum())
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        assert float(state.max()) == 1000
        assert not mesh.recovery_counts["restarts"], mesh.recovery_counts


@case("promise")
def successor_follows_skerrys_own_filter():
    """P130. Nor does one of `sk.scipy`."""
    with sk.Mesh(2, machines=2, on_failure="recover") as mesh:
        state = sk.cumsum(sk.ones((8000, 1000)), axis=1).persist()
        float((sk.scipy.ndimage.gaussian_filter(state, 2) if TRIGGER else state).sum())
        float((sk.scipy.signal.lfilter([1], [1, -0.5], state) if TRIGGER else state).sum())
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        assert float(state.max()) == 1000
        assert not mesh.recovery_counts["restarts"], mesh.recovery_counts


@case("promise")
def successor_repeats_a_needed_function_that_a_restart_has_replayed():
    """P130. A live array needs the only function that the new workers have run."""
    with sk.Mesh(2, machines=2, on_failure="recover", audit=0) as mesh:
        x = sk.ones((10_000, 1000)).rechunk((5000, 1000))
        x = sk.map_blocks(lambda block: block + 1, x, dtype=float).persist(copy=False)
        if TRIGGER:  # A dropped result rightly costs one restart.
            float(sk.map_blocks(lambda block: block + 1, x, dtype=float).sum())
        for _ in range(2):
            mesh.wait()
            os.kill(mesh.workers[0].pid, signal.SIGKILL)
            assert float(x.max()) == 2
        assert mesh.recovery_counts["restarts"] <= TRIGGER, mesh.recovery_counts


def cancel_leaves_no_lock_held(entering="pass", leaving="pass"):
    """A cancel comes while the library's context manager has its lock, and is flushing."""
    Path("library.py").write_text(
        textwrap.dedent(f"""
        import pathlib, threading, time
        lock = threading.Lock()
        class Writer:
            def __init__(self, seconds):
                self.seconds = seconds
            def __enter__(self):
                if not lock.acquire(timeout=10):
                    raise TimeoutError("the library's lock was never released")
                pathlib.Path("{probes_in()}/flushing").touch()
                {entering}
            def flush(self):
                time.sleep(self.seconds)
            def __exit__(self, *_):
                {leaving}
                lock.release()
        def step(block, seconds):
            with Writer(seconds):
                return block + 1
        """)
    )
    sys.path.insert(0, os.getcwd())
    step = importlib.import_module("library").step

    def cancel():
        while not (probes_in() / "flushing").exists():
            time.sleep(0.05)
        if TRIGGER:
            mesh.cancel()

    with sk.Mesh(1, imports=["library"], audit=0) as mesh:
        (thread := threading.Thread(target=cancel, daemon=True)).start()
        with contextlib.suppress(CancelledError):
            sk.map_blocks(step, sk.ones(4), seconds=4, dtype=float).to_numpy()
        thread.join()
        assert float(sk.map_blocks(step, sk.ones(4), seconds=0, dtype=float).sum()) == 8


@case("hang")
def cancel_lets_a_slow_exit_release_its_lock():
    cancel_leaves_no_lock_held(leaving="time.sleep(self.seconds)")


@case("hang")
def cancel_lets_an_exit_finish_what_it_calls():
    cancel_leaves_no_lock_held(leaving="self.flush()")


@case("hang")
def cancel_lets_a_slow_enter_finish():
    cancel_leaves_no_lock_held(entering="time.sleep(self.seconds)")


@case("hang")
def cancel_lets_an_enter_finish_what_it_calls():
    cancel_leaves_no_lock_held(entering="self.flush()")


if __name__ == "__main__":
    main()
