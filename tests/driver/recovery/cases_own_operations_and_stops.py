"""Skerry's own operations resume and persist, and a job that was stopped keeps its checkpoint."""

import contextlib
import functools
import json
import resource
import signal
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest
import xarray as xr

import skerry as sk
from tests.support.cases import TRIGGER, case, main
from tests.support.probes import probes_in
from tests.support.scenes.jobs import store

OPERATIONS = """
import json, pathlib, sys
import gsw, numpy as np, scipy.special, xarray as xr
import skerry as sk
from skerry.driver.program.lineage import reads_files

def mine(values, *args, **kwargs):
    return values * 0.0 + float(pathlib.Path("site-packages/table").read_text())

def patched():
    kind = xr.core.missing.NumpyInterpolator
    real, kind.__call__ = kind.__call__, lambda self, places: mine(places)
    try:
        return d.interpolate_na("t").persist(copy=False)
    finally:
        kind.__call__ = real

found = {}
with sk.Mesh(2, store=sys.argv[1], resume="job") as mesh:
    x = sk.random.default_rng(0).random((20, 20))
    d = xr.DataArray(sk.where(x < 0.1, np.nan, x), {"t": np.arange(20.0)}, ("t", "y"))
    k = int(pathlib.Path("k").read_text())
    for text in sys.argv[2:]:
        y = eval(text)
        y = y.data if isinstance(y, xr.DataArray) else y
        node = y._get().node
        found[text] = node.is_passed, reads_files(node, True), float(np.nansum(y))
    print(json.dumps(found))
    assert mesh.release()
    sys.exit()
"""
OURS = [
    "sk.scipy.ndimage.maximum_filter(x, k + 1)",
    "sk.scipy.stats.moment(x, k + 1)",
    "d.groupby(d.t // (k + 3)).median()",
    "gsw.rho(x, x, k)",
    "scipy.special.jv(k, x)",
    "d.polyfit('t', k).polyfit_coefficients",
    "d.interpolate_na('t', method=['linear', 'cubic'][k - 1])",
    "d.fillna(0).chunk(y=10).interp(t=[k + 0.5], method='cubic')",
]
USERS = [
    "sk.scipy.ndimage.generic_filter(x, lambda window: mine(window[0]), 3)",
    "d.curvefit('t', lambda t, a: a * mine(t)).curvefit_coefficients",
    "patched()",
]


class Bug(Exception):
    """Ends a first run."""


def has_checkpoint():
    command = [sys.executable, "-m", "skerry", "store", "ls", store()]
    return "resume/job" in subprocess.run(command, capture_output=True, text=True).stdout


@case("promise")
def rerun_skips_the_work_after_skerrys_own_filter():
    """P222. A call of `sk.scipy` is no function of the user's."""

    def job(ends_early):
        with contextlib.suppress(Bug), sk.Mesh(2, store=store(), resume="job") as mesh:
            x = sk.random.default_rng(0).random((1000, 1000))
            x = sk.scipy.ndimage.gaussian_filter(x, 2) if TRIGGER else np.tanh(x)
            for _ in range(10):
                x = sk.sort(x, axis=0) + x.T
                float(x.sum())
            sent = mesh.stats().bytes_moved
            assert mesh.release()
            if ends_early:
                raise Bug
        return sent

    first, second = job(True), job(False)
    assert second < first / 4, f"the second run moved {second} bytes, and the first {first}"


@case("promise")
def persist_of_skerrys_own_filter_needs_no_room_on_the_driver():
    """An array that comes from no file and no function of the user's needs no copy."""
    with sk.Mesh(2):
        x = sk.random.default_rng(0).random((3000, 3000))
        x = sk.scipy.ndimage.gaussian_filter(x, 2) if TRIGGER else np.tanh(x)
        resource.setrlimit(resource.RLIMIT_FSIZE, (2**20, resource.RLIM_INFINITY))
        assert 0.4 < float(x.persist().mean()) < 0.6


@case("wrong", 300)
def own_operations_are_reused_unless_changed_or_given_the_users_code():
    def run(k, table):
        Path("k").write_text(str(k))
        (probes_in() / "table").write_text(str(table))
        command = [sys.executable, "job.py", store(), *OURS, *USERS]
        return json.loads(subprocess.check_output(command))

    Path("job.py").write_text(OPERATIONS)
    first, second, third = run(1, 1), run(1, 2), run(2, 2)
    for text in OURS:
        assert second[text] == [True, False, first[text][2]], (text, second)
        assert not third[text][0] and third[text][2] != first[text][2], (text, third)
    for text in USERS:
        assert second[text][:2] == [False, True], (text, second)
        assert second[text][2] != first[text][2], text


@case("wrong")
def rerun_notices_a_patch_of_numpy_that_xarray_would_call():
    """No such patch reaches a worker, so the audit must raise, as it would in a first run."""

    def job():
        with contextlib.suppress(Bug), sk.Mesh(1, store=store(), resume="job") as mesh:
            gaps = xr.DataArray(sk.asarray([1, np.nan, 3]), {"t": [0.0, 1, 2]})
            total = float(gaps.interpolate_na("t").sum())
            assert mesh.release()
            raise Bug
        return total

    def mine(*args, real=np.interp, **kwargs):
        return real(*args, **kwargs) + 100

    assert job() == 6
    for patch in (mine, functools.partial(mine), Mock(wraps=mine)) if TRIGGER else ():
        np.interp = patch
        with pytest.raises(RuntimeError, match="in your script"):
            job()


@case("promise")
def live_long_doubles_leave_the_other_arrays_their_checkpoint():
    """P222. The store has no such type, so they alone are computed again."""

    def job():
        with contextlib.suppress(Bug), sk.Mesh(2, store=store(), resume="job") as mesh:
            wide = sk.ones(10**6, dtype=np.longdouble if TRIGGER else float).persist()
            x = sk.sort(sk.random.default_rng(0).random(10**6)).persist()
            answer, sent = (float(x[9]), float(wide.sum())), mesh.stats().bytes_moved
            mesh.release()
            raise Bug
        return answer, sent

    (answer, first), (again, second) = job(), job()
    assert answer == again and second < first / 4, (first, second)


@case("promise")
def close_keeps_the_checkpoint_after_a_handler_that_puts_ctrl_c_back():
    """P222. A first Ctrl-C asks the loop to stop, and its handler lets a second stop it at once."""

    def stop_soon(*_):
        stops.append(True)
        if TRIGGER:
            signal.signal(signal.SIGINT, signal.default_int_handler)

    stops = []
    signal.signal(signal.SIGINT, stop_soon)
    mesh = sk.Mesh(1, store=store(), resume="job")
    float(sk.ones(9).sum())
    signal.raise_signal(signal.SIGINT)
    assert stops
    mesh.close()
    assert has_checkpoint(), "the checkpoint was removed"


@case("promise")
def close_keeps_the_checkpoint_after_a_signal_while_the_mesh_opened():
    """P222. A second run is told to stop while it opens, as in a queue. It does nothing, closes,
    and so removes the first run's checkpoint."""
    with contextlib.suppress(Bug), sk.Mesh(1, store=store(), resume="job") as mesh:
        float(sk.ones(9).sum())
        mesh.release()
        raise Bug
    stops = []
    signal.signal(signal.SIGALRM, lambda *_: stops.append(True))
    if TRIGGER:
        signal.setitimer(signal.ITIMER_REAL, 0.01)
    mesh = sk.Mesh(1, store=store(), resume="job")
    if not TRIGGER:
        signal.raise_signal(signal.SIGALRM)
    assert stops  # So the job's loop makes no turn.
    mesh.close()
    assert has_checkpoint(), "the first run's checkpoint was removed"


@case("promise")
def handler_of_ctrl_c_counts_only_for_the_mesh_that_it_was_set_under():
    """P222. It is set for the loop alone. The next job catches a plain Ctrl-C, and finishes."""
    mesh = sk.Mesh(1, store=store(), resume="job")
    signal.signal(signal.SIGINT, lambda *_: None)
    float(sk.ones(9).sum())
    signal.raise_signal(signal.SIGINT)
    signal.signal(signal.SIGINT, signal.default_int_handler)
    mesh.close()
    assert has_checkpoint(), "the checkpoint was removed"
    mesh = sk.Mesh(1, store=store(), resume="job")
    with contextlib.suppress(KeyboardInterrupt):
        signal.raise_signal(signal.SIGINT)
    mesh.close()
    assert not has_checkpoint(), "a finished job left its checkpoint"


if __name__ == "__main__":
    main()
