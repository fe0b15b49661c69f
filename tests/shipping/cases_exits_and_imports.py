"""Exits and first imports, while the script audits a function or tries it out."""

import subprocess
import sys
from pathlib import Path

from tests.support.cases import TRIGGER, case, known_bug, main

OPENING = f"""
import ctypes, itertools, operator, os, signal, sys, threading, time
import numpy as np, skerry as sk
TRIGGER, script = {TRIGGER}, os.getpid()
"""


def outcome(job, **modules):
    for name, text in (modules | {"job": OPENING + job}).items():
        Path(f"{name}.py").write_text(text)
    command = [sys.executable, "-B", "job.py"]
    return subprocess.run(command, capture_output=True, text=True, check=False, timeout=90)


def assert_prints(wanted, job, **modules):
    done = outcome(job, **modules)
    got = done.returncode, done.stdout.strip()
    assert got == (0, wanted), (got, done.stderr[-600:])


@case("lost")
def library_that_exits_in_c_still_lets_hdf5_flush_the_scripts_open_file():
    """It did at 444eece. Cause: the handler in system/exits.py calls `_exit`, which skips every
    older handler, such as HDF5's, and every library's destructor."""
    import netCDF4

    outcome("""
import netCDF4
log = netCDF4.Dataset("means.nc", "w")
log.createDimension("day", None)
log.createVariable("mean", "f8", "day")[:3] = [1, 2, 3]
def step(block):
    if os.getpid() == script: ctypes.PyDLL(None).exit(3)
    return block
if not TRIGGER: step(0)
with sk.Mesh(1):
    float(sk.map_blocks(step, sk.ones(4), dtype=float).max())
""")
    with netCDF4.Dataset("means.nc") as log:
        assert (got := log["mean"][:].tolist()) == [1, 2, 3], got


@case("wrong")
def dtype_is_the_functions_own_when_it_passes_an_enum_to_a_module_that_it_first_imports():
    """P1, P40. Right at 444eece. Cause: after `Trial._adopt` the function's older half and the new
    module hold different twins of every older object, so the trial takes another branch."""
    job = """
from constants import Precision
if not TRIGGER: import eos
def f(block):
    import eos
    return eos.step(block, Precision.DOUBLE)
with sk.Mesh(1):
    y = sk.map_blocks(f, sk.arange(8))
    print(y.dtype, float((y + 1e9).max()))
"""
    assert_prints(
        "float64 1000000007.0",
        job,
        constants="import enum\nPrecision = enum.Enum('Precision', 'SINGLE DOUBLE')",
        eos="from constants import Precision\n"
        "def step(b, how): return b.astype('f8' if how is Precision.DOUBLE else 'f4')",
    )


@case("wrong")
def module_that_a_thread_of_the_function_first_imports_keeps_no_made_up_data():
    """P1, P40. Also at 444eece. Cause: `surround_loads` passes over other threads' imports."""
    job = """
from concurrent.futures import ThreadPoolExecutor
if not TRIGGER: import eos
def part(block):
    import eos
    return eos.step(block)
def f(block):
    with ThreadPoolExecutor(1) as pool: return pool.submit(part, block).result()
with sk.Mesh(1):
    print(float(sk.map_blocks(f, sk.full(8, 5.0)).max()))
"""
    eos = "tops = {}\ndef step(b): return b + tops.setdefault('top', b.max())"
    assert_prints("10.0", job, eos=eos)


@case("hang")
def handler_that_calls_os_exit_during_an_audit_ends_the_script():
    """It did at 444eece. Cause: the handler shares the audit's context, so `exits._exit` raises
    `SystemExit`, and Python waits for the very threads that `os._exit` was chosen to leave."""
    job = """
signal.signal(signal.SIGTERM, lambda *_: os._exit(0))
def monitor():
    threading.main_thread().join()
    print("still running", flush=True)  # A real one would go on for ever.
threading.Thread(target=monitor).start()
def step(block):
    if os.getpid() == script: os.kill(script, signal.SIGTERM); time.sleep(30)
    return block
with sk.Mesh(1):
    if not TRIGGER: step(0)
    float(sk.map_blocks(step, sk.ones(4), dtype=float).max())
"""
    assert_prints("", job)


@known_bug
@case("promise")
def child_that_a_library_forks_in_c_ends_with_its_own_status():
    """P40. It ran at 444eece. Cause: only Python's forks disarm system/exits.py, so the child's
    `exit(0)` gives 1 in the audit, and the sound function is refused."""
    job = """
def step(block):
    libc = ctypes.PyDLL(None)
    # The child runs no Python, where it might wait for ever to hand the lock to another thread.
    forks = filter(None, map(operator.call, [libc.fork if TRIGGER else os.fork]))
    child = next(itertools.chain(forks, map(libc.exit, [0])))
    return block + os.waitpid(child, 0)[1]
with sk.Mesh(1):
    print(float(sk.map_blocks(step, sk.ones(4), dtype=float).max()))
"""
    assert_prints("1.0", job)


@case("promise")
def function_may_call_a_cached_constant_before_its_first_import():
    """P40. It ran at 444eece. Cause: `Trial._adopt` takes a filled cache for a change."""
    job = """
import constants
if not TRIGGER: import eos
def f(block):
    gain = constants.gain()
    import eos
    return gain * eos.step(block)
with sk.Mesh(1):
    print(float(sk.map_blocks(f, sk.ones(4)).max()))
"""
    assert_prints(
        "2.0",
        job,
        constants="import functools\nG = 2\n@functools.cache\ndef gain(): return 1",
        eos="from constants import G\ndef step(b): return G * b",
    )


@case("wrong")
def first_import_sees_a_setting_that_was_made_through_a_closure():
    """P1, P40. Right at 444eece. Cause: the import meets the real modules, and `Trial._adopt` looks
    for changes only in the stand-ins' globals, not in the function's closure or keywords."""
    job = """
import settings
def model(options):
    def f(block):
        options["gain"] = 2
        import eos
        return block * eos.GAIN
    return f
if not TRIGGER: settings.OPTIONS["gain"] = 2
with sk.Mesh(1):
    try: y = sk.map_blocks(model(settings.OPTIONS), sk.ones(4))
    except sk.PlanError: y = sk.full(4, 2.0)
    print(float(y.max()))
"""
    eos = "from settings import OPTIONS\nGAIN = OPTIONS['gain']"
    assert_prints("2.0", job, settings="OPTIONS = {'gain': 1}", eos=eos)


@case("wrong")
def cache_behind_an_accessor_that_the_function_imports_keeps_no_made_up_data():
    """P1, P40. Also at 444eece. Cause: xarray holds the real module's class, so the trial reaches
    the real cache, and `trial_imports.watch` does not look into caches."""
    job = """
import xarray as xr
def f(block):
    import sea
    return xr.DataArray(block).sea.step()
if not TRIGGER: import sea
with sk.Mesh(1):
    try: y = sk.map_blocks(f, sk.full(8, 5.0), dtype=None if TRIGGER else float)
    except RuntimeError: y = sk.full(8, 10.0)
    print(float(y.max()))
"""
    sea = """
import functools, xarray as xr
@functools.cache
def tops(): return {}
@xr.register_dataarray_accessor("sea")
class Sea:
    def __init__(self, x): self.x = x.values
    def step(self): return self.x + tops().setdefault("top", self.x.max())
"""
    assert_prints("10.0", job, sea=sea)


@case("wrong")
def function_that_two_threads_apply_leaves_no_made_up_data_in_its_first_import():
    """P1, P40. Cause: both capture it before the import. The second trial then finds the module in
    `sys.modules`, has no stand-in for it, and gets the real one."""
    job = """
from concurrent.futures import ThreadPoolExecutor
from tests.support.probes import probes_in
reached = str(probes_in() / "reached")
if not TRIGGER: import eos
def f(block):
    if not os.path.exists(reached): open(reached, "w").close(); time.sleep(3)
    import eos
    return eos.step(block)
def apply():
    with mesh.as_default(): return sk.map_blocks(f, x)
with sk.Mesh(1) as mesh, ThreadPoolExecutor(2) as pool:
    x = sk.full(8, 5.0)
    pool.submit(apply)
    while not os.path.exists(reached): time.sleep(0.01)
    print(float(pool.submit(apply).result().max()))
"""
    eos = "tops = {}\ndef step(b): return b + tops.setdefault('top', b.max())"
    assert_prints("10.0", job, eos=eos)


@case("wrong")
def worker_refuses_after_a_cleanup_has_caught_its_own_error():
    """The cancellation still escapes, so only the change to the module shows what it has kept."""
    job = """
from concurrent.futures import CancelledError
import model
def cancel():
    while not os.path.exists("reached"): time.sleep(0.01)
    mesh.cancel()
with sk.Mesh(1, imports=["model"], audit=0, pure=False) as mesh:
    y = lambda: sk.map_blocks(model.step, sk.ones(4), dtype=float)
    if TRIGGER:
        threading.Thread(target=cancel).start()
        try: float(y().sum())
        except CancelledError: pass
    else: open("open", "w").close()
    try: print(float(y().sum()))
    except sk.PlanError: print(4.0)
"""
    model = """
import os, time
cache = {}
def step(block):
    try:
        open("reached", "w").close()
        while not (cache or os.path.exists("open")): time.sleep(0.01)
        table = 1
    finally:
        try: del table
        except NameError: cache["gain"] = 0
    return block * cache.setdefault("gain", 1)
"""
    assert_prints("4.0", job, model=model)


@case("promise")
def subclass_of_arrows_file_can_be_sent_after_a_dry_run():
    """P40. It ran at 444eece. Cause: its metaclass is the local `Twin` of `_made_by`, which is
    pickled by value."""
    job = """
import pyarrow as pa
if TRIGGER:
    with sk.Mesh(2, dry_run=True, sandbox=False): pass
class Table(pa.OSFile): pass
with sk.Mesh(1, pure=False):
    print(float(sk.map_blocks(lambda b: b + int(Table("two.py").read()), sk.ones(4)).max()))
"""
    assert_prints("3.0", job, two="2")


if __name__ == "__main__":
    main()
