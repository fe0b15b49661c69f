"""After a cancellation, the array that is read first takes the room that an earlier one needs."""

import os
import signal
import threading

import numpy as np
import psutil

import skerry as sk
from skerry.system.watchdog import comes_true
from tests.support.cases import TRIGGER, case, main

SHAPE = 2400, 2400  # 22 MiB on each worker, so there is room for three


def two_fields(mesh):
    """`b` comes from the first `a`, which is then replaced. Each step fits the limit."""
    a, b = (sk.arange(SHAPE[0] * SHAPE[1], dtype=float).reshape(SHAPE) % k for k in (7, 8))
    mesh.wait()
    b = (b + sk.asarray(np.ones(SHAPE))) % 1021
    float(b.sum())
    b = (b * 3 + a) % 1021
    float(b.sum())
    a = (a + sk.asarray(np.ones(SHAPE))) % 1021
    float(a.sum())
    return a, b


def press_ctrl_c_once_busy(mesh):
    worker = psutil.Process(mesh.workers[0].pid)
    began = worker.cpu_times().user

    def press():
        comes_true(lambda: worker.cpu_times().user > began + 0.3, 30, 0.01)
        os.kill(os.getpid(), signal.SIGINT)

    signal.signal(signal.SIGINT, signal.default_int_handler)
    threading.Thread(target=press, daemon=True).start()


@case("lost")
def finished_arrays_can_be_read_in_any_order_after_a_cancel():
    """P26 and P118. With the kill alone, both come back."""
    with sk.Mesh(2, memory_limit="80 MiB", spill=False, on_failure="recover") as mesh:
        a, b = two_fields(mesh)
        wanted = float(a.sum()), float(b.sum())
        (worker := psutil.Process(mesh.workers[0].pid)).kill()
        assert comes_true(lambda: worker.status() == psutil.STATUS_ZOMBIE, 60, 0.01)
        if TRIGGER:
            mesh.cancel()
        assert (float(a.sum()), float(b.sum())) == wanted


@case("lost")
def arrays_can_be_read_in_any_order_after_ctrl_c():
    """P26 and P118. No worker is lost."""
    with sk.Mesh(2, memory_limit="80 MiB", spill=False) as mesh:
        a, b = two_fields(mesh)
        for _ in range(100):
            a, b = (a * 3 + 1) % 1024, (b * 3 + 1) % 1024
        if TRIGGER:
            press_ctrl_c_once_busy(mesh)
        try:
            float((a + b).sum())
            assert not TRIGGER, "the sum ended before the Ctrl-C"
        except KeyboardInterrupt:
            pass
        assert float(a.max()) < 1024
        assert float(b.max()) < 1024


if __name__ == "__main__":
    main()
