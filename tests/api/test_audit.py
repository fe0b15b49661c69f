"""The script's own process computes real blocks of a function again, and compares.

The hidden setting in these tests is a variable of the C library, which no pickle carries.
"""

import ctypes
import os
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import threadpoolctl
import xarray as xr
import zarr

import skerry as sk
from skerry.system.watchdog import comes_true
from tests.support.probes import probes_in
from tests.support.stores import begun

REFUSED = r"on a worker and .* in your script.*setup="


def setting():
    return ctypes.c_int.in_dll(ctypes.CDLL(None), "opterr")


def scaled(a):
    return a * setting().value


@pytest.fixture
def hidden():
    """Workers have 1."""
    setting().value = 3
    yield
    setting().value = 1


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    mesh = sk.Mesh(2, shard_above=0, store=begun(tmp_path_factory.mktemp("store").as_uri()))
    yield mesh
    mesh.close()


@pytest.fixture
def mesh(shared):
    with shared.as_default():
        yield shared


def rows(count=8, length=6):
    return sk.arange(float(count))[:, None] + sk.zeros((count, length))


def applied(function, x, **options):
    return sk.apply_gufunc(function, "(n)->(n)", x, output_dtypes=float, **options)


def through_xarray(function, x):
    chunked = xr.DataArray(x).chunk(3)
    return xr.apply_ufunc(function, chunked, dask="parallelized", output_dtypes=[float]).data


WAYS = {
    "gufunc": applied,
    "vectorize": lambda f, x: applied(f, x, vectorize=True),
    "chunks": lambda f, x: applied(f, sk.rechunk(x, (3, -1))),
    "along an axis": lambda f, x: sk.apply_along_axis(f, 0, x),
    "stencil": lambda f, x: sk.map_overlap(f, x, depth=1, dtype=float),
    "stencil of chunks": lambda f, x: sk.map_overlap(f, sk.rechunk(x, 3), depth=1, dtype=float),
    "blocks": lambda f, x: sk.map_blocks(f, sk.rechunk(x, 3), dtype=float),
    "rule": lambda f, x: sk.register_rule("ij->ij")(f)(x),
    "second result": lambda f, x: sk.apply_gufunc(lambda a: (a, f(a)), "()->(),()", x)[1],
    "xarray": through_xarray,
}


@pytest.mark.parametrize("way", WAYS)
def test_a_failed_audit_costs_only_the_result_and_what_came_from_it(mesh, hidden, way):
    x = rows()
    y, good = WAYS[way](scaled, x), WAYS[way](lambda a: a + 1, x)
    total = (y + 1).sum()
    del y
    assert good.sum() == x.sum() + x.size
    mesh.wait()
    for _ in range(2):
        with pytest.raises(RuntimeError, match=REFUSED):
            total.item()


def test_a_ufunc_is_audited(mesh):
    numba = pytest.importorskip("numba")
    assert numba.vectorize(["f8(f8, f8)"])(lambda a, b: a - b)(2.0, rows())[5, 0] == -3
    getpid = numba.types.ExternalFunction("getpid", numba.int32())
    with pytest.raises(RuntimeError, match=REFUSED):
        numba.vectorize(["f8(f8)"])(lambda a: a * getpid())(rows()).to_numpy()


def test_the_advice_of_a_failed_audit_works(hidden):
    with sk.Mesh(2, setup=lambda: setattr(setting(), "value", 3)):
        assert applied(scaled, rows()).max() == 21


READS = {
    "to_numpy": lambda y, path: y.to_numpy(),
    "a scalar": lambda y, path: float(y[5, 0]),
    "persist": lambda y, path: y.persist(),
    "save": lambda y, path: sk.save(y, "audited"),
    "to_zarr": lambda y, path: sk.to_zarr(y, path),
    "to_netcdf": lambda y, path: xr.DataArray(y).to_netcdf(path),
    "local_map": lambda y, path: sk.local_map(lambda comm, a: a, y, placements=y.placements),
}


@pytest.mark.parametrize("read", READS)
def test_every_read_and_commit_waits_for_the_verdict(mesh, hidden, tmp_path, read):
    with pytest.raises(RuntimeError, match=REFUSED):
        READS[read](applied(scaled, rows()), tmp_path / "out")
    with pytest.raises(sk.StoreError):
        sk.load("audited")
    with pytest.raises((OSError, ValueError)):
        (xr.open_dataset if read == "to_netcdf" else sk.open_zarr)(tmp_path / "out")


@pytest.mark.parametrize("writer", ["to_zarr", "to_netcdf"])
def test_a_refused_write_leaves_an_existing_file_as_it_was(mesh, hidden, tmp_path, writer):
    def write(data, **options):
        getattr(xr.Dataset({"v": (("y", "x"), data)}), writer)(tmp_path / "out", **options)

    write(np.ones((8, 6)))
    with pytest.raises(RuntimeError, match=REFUSED):
        write(applied(scaled, rows()), mode="a")
    engine = "zarr" if writer == "to_zarr" else None
    assert (xr.load_dataset(tmp_path / "out", engine=engine).v == 1).all()


@pytest.mark.parametrize("way", WAYS)
def test_a_function_is_audited_as_it_was_when_applied(mesh, monkeypatch, tmp_path, way):
    table, results = np.zeros(1), []
    for k in range(3):
        table[0] = k
        monkeypatch.setenv("OFFSET", str(10 * k))
        results.append(WAYS[way](lambda a: a + table[0] + int(os.environ["OFFSET"]), rows()))
    monkeypatch.chdir(tmp_path)
    path = list(sys.path)
    assert [float(y[0, 0]) for y in results] == [0, 11, 22]
    assert (os.getcwd(), sys.path, os.environ["OFFSET"]) == (str(tmp_path), path, "20")


def test_a_change_since_the_call_does_not_hide_a_setting(mesh, hidden):
    table = np.ones(1)
    y = applied(lambda a: scaled(a) * table, rows())
    table[0] = 1 / 3
    with pytest.raises(RuntimeError, match=REFUSED):
        y.to_numpy()


def rounded(a):
    return (a + np.sqrt(2)) * (1 + (setting().value == 3) * 2**-52)


def chaotic(a):
    x = rounded(a) / 3
    for _ in range(200):
        x = 3.9 * x * (1 - x)
    return x


HARMLESS = {
    "rounding": rounded,
    "our own functions": lambda a: sk.exp(a),
    "magnified rounding": chaotic,
    "nothing but rounding": lambda a: rounded(a) - np.sqrt(2) - a,
    "gaps": lambda a: np.where(a < 0.3, np.nan, np.where(a < 0.6, np.inf, rounded(a))),
    "signs of NaN": lambda a: np.copysign(a * np.nan, setting().value - 2),
    "random numbers": lambda a: np.random.default_rng().random(a.shape),
    "a random choice": lambda a: a + np.random.default_rng().integers(2),
    "the clock": lambda a: a + time.time_ns() % 10**9,
}


@pytest.mark.parametrize("name", HARMLESS)
def test_no_false_alarm(mesh, hidden, name):
    x = sk.asarray(np.random.default_rng(0).random((40, 50)))
    y = applied(HARMLESS[name], x)
    np.testing.assert_array_equal(y.to_numpy(), y.to_numpy())


def jittered(a):
    return a * (1 + 1e-15 * np.random.default_rng().random(a.shape))


DISGUISES = {
    "some fill values": lambda a: np.where(a < 0.25, 1e36, scaled(a)),
    "mostly fill values": lambda a: np.where(a < 0.75, 1e36, scaled(a)),
    "a count on an edge": lambda a: scaled(np.digitize(a, [0.1, 0.3, 0.7])),
    "a float on an edge": lambda a: scaled(a) * (a >= 0.3) * (a <= 0.7),
    "last bits that vary": lambda a: jittered(scaled(a)),
}


@pytest.mark.parametrize("name", DISGUISES)
def test_what_excuses_some_elements_does_not_excuse_the_rest(mesh, hidden, name):
    data = np.random.default_rng(0).random((40, 50))
    data[:, :3] = 0.1, 0.3, 0.7
    with pytest.raises(RuntimeError, match=REFUSED):
        sk.apply_gufunc(DISGUISES[name], "(n)->(n)", sk.asarray(data)).to_numpy()


def test_a_random_result_does_not_excuse_another(mesh, hidden):
    def with_noise(a):
        return scaled(a), np.random.default_rng().random(a.shape)

    with pytest.raises(RuntimeError, match=REFUSED):
        sk.apply_gufunc(with_noise, "(n)->(n),(n)", rows())[0].to_numpy()


@pytest.mark.parametrize("dtype", ["i2", "f4"])
def test_the_scripts_threads_in_blas_raise_no_alarm(mesh, dtype):
    def modes(a):  # The last one is decided by rounding alone.
        return np.linalg.svd(a - a.mean(0), full_matrices=False)[2]

    data = np.random.default_rng(0).normal(0, 100, (2, 300, 500)).astype(dtype).astype(float)
    with threadpoolctl.threadpool_limits(2):
        y = sk.apply_gufunc(modes, "(m,n)->(m,n)", sk.asarray(data), vectorize=True).to_numpy()
    np.testing.assert_allclose(abs(y[0, 0]), abs(modes(data[0])[0]), atol=1e-9)


def test_each_function_that_one_line_applies_is_audited(mesh, hidden):
    results = [applied(f, rows()) for f in (np.sin, np.cos, np.exp, np.sqrt, scaled)]
    with pytest.raises(RuntimeError, match=REFUSED):
        results[-1].to_numpy()


def test_a_whole_audit_passes_nothing_that_it_could_not_compare():
    def noise(seed):
        return applied(lambda a: np.random.default_rng(seed).random(a.shape), rows())

    with sk.Mesh(1, audit="all"):
        with pytest.raises(RuntimeError, match=r"cannot be audited.*seed"):
            noise(None).to_numpy()
        assert noise(1).max() < 1


def after_a_lead(function, dtype, is_added=False):
    """It leaves the start of each line as it finds it, and a worker finds sevens there."""
    script = os.getpid()

    def partly(a):
        out = np.empty(a.shape, dtype) if os.getpid() == script else np.full(a.shape, 7, dtype)
        out[..., 19:] = function(a[..., 19:]) + (out[..., 19:] if is_added else 0)
        return out

    return partly


@pytest.mark.parametrize(("made", "declared"), [("f8", "f8"), ("f8", "f4"), ("i2", "i2")])
@pytest.mark.parametrize("length", [23, 1000])
def test_elements_that_are_never_written_may_be_anything(mesh, monkeypatch, made, declared, length):
    monkeypatch.setattr(mesh._program.verdicts, "audit", "all")
    function = after_a_lead(abs, made)
    how = {"output_dtypes": declared, "vectorize": made != declared}  # which alone may round
    y = sk.apply_gufunc(function, "(n)->(n)", x := rows(4, length), **how)
    np.testing.assert_array_equal(y[:, 19:], x[:, 19:])


@pytest.mark.parametrize(
    ("function", "is_added", "error"),
    [
        (scaled, False, REFUSED),
        (lambda a: np.random.default_rng().random(a.shape), False, "cannot be audited"),
        (abs, True, f"{REFUSED}|cannot be audited"),
    ],
    ids=["a setting", "random numbers", "a sum that starts from anything"],
)
def test_they_excuse_no_other_element(mesh, hidden, monkeypatch, function, is_added, error):
    monkeypatch.setattr(mesh._program.verdicts, "audit", "all")
    with pytest.raises(RuntimeError, match=error):
        applied(after_a_lead(function, float, is_added), 1 + rows(4, 1000)).to_numpy()


@pytest.mark.parametrize("change", ["folder", "variable", "option"])
def test_other_threads_never_meet_what_a_function_was_applied_with(
    mesh, monkeypatch, tmp_path, change
):
    def state():
        return os.getcwd(), os.environ["RUN"], xr.get_options()["keep_attrs"]

    monkeypatch.setenv("RUN", "old")
    y = applied(lambda a: time.sleep(0.05) or xr.DataArray(a).values, rows())
    monkeypatch.chdir(tmp_path if change == "folder" else ".")
    monkeypatch.setenv("RUN", "new" if change == "variable" else "old")
    options = {"keep_attrs": False} if change == "option" else {}
    with xr.set_options(**options), ThreadPoolExecutor(1) as pool:
        seen, read = {state()}, pool.submit(y.to_numpy)
        while not read.done():
            seen.add(state())
            time.sleep(0.005)
    assert len(seen) == 1 and read.result().max() == 7


def test_a_changed_function_is_audited_beside_other_threads(mesh, hidden):
    table = np.ones(1)
    y = applied(lambda a: scaled(xr.DataArray(a)).values * table, rows())
    table[0] = 1 / 3
    with ThreadPoolExecutor(1) as pool, pytest.raises(RuntimeError, match=REFUSED):
        pool.submit(y.to_numpy).result()


def test_a_module_that_has_changed_raises_no_alarm_beside_threads(mesh, monkeypatch, tmp_path):
    def shifted(a):
        import audited_settings

        return a + audited_settings.SHIFT

    (tmp_path / "audited_settings.py").write_text("SHIFT = 1")
    monkeypatch.syspath_prepend(tmp_path)
    shifted(0)
    y = applied(shifted, rows())
    sys.modules["audited_settings"].SHIFT = 2
    with ThreadPoolExecutor(1) as pool:
        assert pool.submit(y.to_numpy).result().max() == 8
    assert sys.modules.pop("audited_settings").SHIFT == 2


@pytest.mark.parametrize(
    "options", [{"mode": "r+"}, {"region": {"y": slice(0, 8)}}, {"append_dim": "y"}], ids=str
)
def test_a_refused_write_to_a_part_leaves_every_element_old(mesh, hidden, tmp_path, options):
    xr.Dataset({"v": (("y", "x"), np.ones((8, 6)))}).to_zarr(path := tmp_path / "out")
    with pytest.raises(RuntimeError, match=REFUSED):
        xr.Dataset({"v": (("y", "x"), applied(scaled, rows()))}).to_zarr(path, **options)
    np.testing.assert_array_equal(zarr.open_array(path / "v"), np.ones((8, 6)))


def test_an_error_that_only_the_script_would_meet_is_reported(mesh, hidden):
    with pytest.raises(RuntimeError, match=r"raised ZeroDivisionError.*setup="):
        applied(lambda a: a + 1 // (setting().value - 3), rows()).to_numpy()


def in_one_row(line):
    return scaled(line) if line[0] == 2777 else line


def test_a_small_job_is_audited_whole_from_any_thread(mesh, hidden):
    with np.printoptions(precision=3):  # The other thread has its own, as it has xclim's options.
        y = applied(lambda a: np.where(a == 2777, scaled(a), a), rows(4000, 100))
    with ThreadPoolExecutor(1) as pool, pytest.raises(RuntimeError, match=REFUSED):
        pool.submit(y.to_numpy).result()


@pytest.mark.parametrize("audit", ["all", 4_000_000])
def test_a_larger_audit_finds_one_row_of_a_large_job(hidden, audit):
    with sk.Mesh(2, audit=audit):
        assert applied(lambda a: a, rows(4000, 1000), vectorize=True).max() == 3999
        with pytest.raises(RuntimeError, match=REFUSED):
            applied(in_one_row, rows(4000, 1000), vectorize=True).sum().item()


def test_with_no_audit_a_function_may_differ_by_process():
    with sk.Mesh(1, audit=0) as mesh:
        assert applied(lambda a: a + os.getpid(), rows())[0, 0] == mesh.workers[0].pid


@pytest.mark.parametrize("audit", ["some", -1, 0.5, True, None])
def test_a_bad_budget_is_refused(audit):
    with pytest.raises(ValueError, match="audit must be"):
        sk.Mesh(1, audit=audit, dry_run=True)


def test_the_audit_of_a_large_job_is_lazy_small_spread_and_reads_nothing_again(tmp_path):
    script, log = os.getpid(), tmp_path / "log"

    def logged(line):
        if os.getpid() == script:
            with open(log, "a") as file:
                print(line[0], file=file)
        return line

    data = np.arange(8000.0)[:, None] + np.zeros(1000)
    zarr.create_array(tmp_path / "x", data=data, chunks=(100, 1000))
    with sk.Mesh(2, memory_limit="16 MiB", spill=False, audit=80_000) as mesh:
        total = applied(logged, sk.open_zarr(tmp_path / "x"), vectorize=True).sum()
        assert not log.exists()
        assert total == data.sum()
        assert mesh.stats().bytes_read == data.nbytes
    assert set(np.histogram(np.loadtxt(log), 8, (0, 8000))[0]) <= {9, 10, 11}


@pytest.mark.parametrize("vectorize", [False, True])
def test_a_slow_block_is_computed_again_only_if_that_is_asked_for(vectorize, tmp_path, monkeypatch):
    tmp_path = probes_in(tmp_path)
    monkeypatch.setattr("skerry.driver.verdicts._LONGEST_SAMPLE", 0.1)

    def slow(a):
        (tmp_path / str(os.getpid())).touch()
        time.sleep(0.2)
        return a

    for audit in ("auto", "all"):
        with sk.Mesh(1, audit=audit):
            assert applied(slow, rows(2, 3), vectorize=vectorize).sum() == 3
        assert (tmp_path / str(os.getpid())).exists() == (audit == "all")


def test_with_imports_one_slow_block_is_computed_again_and_only_once(tmp_path, monkeypatch):
    tmp_path = probes_in(tmp_path)
    monkeypatch.setattr("skerry.driver.verdicts._LONGEST_SAMPLE", 0.1)

    def slow(a):
        with open(tmp_path / str(os.getpid()), "a") as log:
            log.write("x")
        time.sleep(0.2)
        return a

    with sk.Mesh(2, imports=["colorsys"], on_failure="recover") as mesh:
        y = applied(slow, rows(2, 3))
        assert y.to_numpy().sum() == 3
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        assert y.to_numpy().sum() == 3
    assert (tmp_path / str(os.getpid())).read_text() == "x"


def test_a_slow_function_that_does_not_repeat_itself_passes_after_two_calls(tmp_path, monkeypatch):
    tmp_path = probes_in(tmp_path)
    monkeypatch.setattr("skerry.driver.verdicts._LONGEST_SAMPLE", 0.1)

    def slow(a):
        with open(tmp_path / str(os.getpid()), "a") as log:
            log.write("x")
        time.sleep(0.2)
        return a + np.random.default_rng().random(a.shape)

    with sk.Mesh(1, imports=["colorsys"]):
        assert applied(slow, rows(2, 3)).persist().sum() > 3
    assert (tmp_path / str(os.getpid())).read_text() == "xx"


def test_no_second_block_is_begun_that_would_pass_the_budget(mesh, tmp_path):
    tmp_path = probes_in(tmp_path)

    def slow(a):
        with open(tmp_path / str(os.getpid()), "a") as log:
            log.write("x")
        time.sleep(2.1)
        return a

    assert applied(slow, rows()).sum() == 168
    assert (tmp_path / str(os.getpid())).read_text() == "x"


def stuck_in_the_script(act):
    script = os.getpid()

    def once_asleep(thread):
        """Python sleeps through a signal that comes as it is about to enter the kernel."""
        waits_in = Path(f"/proc/self/task/{thread}/wchan")
        comes_true(lambda: "nanosleep" in waits_in.read_text(), 20)
        act()

    def stuck(a):
        if os.getpid() == script:
            threading.Timer(0.1, once_asleep, [threading.get_native_id()]).start()
            time.sleep(1000)
        return a

    return applied(stuck, rows())


def test_ctrl_c_ends_an_audit_and_other_arrays_do_not_wait_for_it(mesh):
    main = threading.get_ident()  # Python sleeps through a signal that another thread takes.
    y = stuck_in_the_script(lambda: signal.pthread_kill(main, signal.SIGINT))
    for _ in range(2):
        with pytest.raises(KeyboardInterrupt):
            y.to_numpy()
        assert rows().max() == 7


def test_a_worker_that_is_lost_during_an_audit_is_reported():
    with sk.Mesh(2) as mesh:
        worker, began = mesh.workers[1].pid, time.monotonic()
        with pytest.raises(sk.MeshError):
            stuck_in_the_script(lambda: os.kill(worker, signal.SIGKILL)).to_numpy()
        assert time.monotonic() - began < 30


def test_a_recovery_does_not_forget_a_failed_audit(hidden):
    with sk.Mesh(2, on_failure="recover") as mesh:
        bad, good = applied(scaled, rows()), applied(lambda a: a + 1, rows())
        mesh.wait()
        os.kill(mesh.workers[1].pid, signal.SIGKILL)
        assert good.max() == 8 and mesh.recoveries == 1
        with pytest.raises(RuntimeError, match=REFUSED):
            bad.to_numpy()


def test_checkpoints_do_not_make_a_loop_audited_more_often(tmp_path):
    script, log = os.getpid(), str(tmp_path / "audited")

    def step(a):
        if os.getpid() == script:
            with open(log, "a") as file:
                print(int(a.flat[0]), file=file)
        return a + 1

    with sk.Mesh(1, store=begun(tmp_path / "store"), on_failure="recover") as mesh:
        x = sk.ones((1, 8))
        for turn in range(1, 21):
            x = sk.apply_gufunc(step, "(i)->(i)", x, output_dtypes=float)
            if turn % 5 == 0:
                with mesh._program.lock:
                    mesh._program.flush()
                    mesh._program.checkpoints.secure()
        assert float(x[0, 0]) == 21
    assert set(np.loadtxt(log)) == {1, 2, 3, 4, 8, 16}
