"""Skerry's own operations resume and persist, and a job that was stopped keeps its checkpoint."""

import contextlib
import json
import resource
import subprocess
import sys
from pathlib import Path

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, case, main
from tests.support.scenes.jobs import store

OPERATIONS = """
import json, pathlib, sys
import gsw, numpy as np, scipy.special, xarray as xr
import skerry as sk
from skerry.driver.recovery.lineage import reads_files

def mine(values, *args, **kwargs):
    return values * 0.0 + float(pathlib.Path("table").read_text())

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
        Path("table").write_text(str(table))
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


if __name__ == "__main__":
    main()
