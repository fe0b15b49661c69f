"""`Mesh(resume=)`: a script that is run again reuses a value only if all behind it is the same."""

import contextlib
import os
import signal
import subprocess
import sys
import textwrap
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
import xarray as xr
import zarr

import skerry as sk
from skerry.cluster import numerics
from skerry.driver.recovery import policy
from skerry.driver.recovery.resuming import claim, job, keys
from skerry.system.watchdog import comes_true
from tests.io.store.conftest import s3_server
from tests.support.stores import begun

pytestmark = pytest.mark.filterwarnings("ignore:this store is one folder")
NAME = "skerry-checkpoints/resume/job"


class Crash(Exception):
    pass


@contextlib.contextmanager
def unfinished(folder, shape=2, **options):
    """A run that checkpoints as its block ends, and then dies."""
    options = {"store": begun(folder / "store"), "resume": "job"} | options
    with contextlib.suppress(Crash), sk.Mesh(shape, **options) as mesh:
        yield mesh
        mesh.wait()
        assert checkpoint(mesh)
        raise Crash


@pytest.fixture
def bucket(monkeypatch):
    with s3_server() as (_, variables):
        for name, value in variables.items():
            monkeypatch.setenv(name, value)
        yield "s3://ocean/store"


def checkpoint(mesh):
    with mesh._program.lock:
        return mesh._program.job.checkpoint()


def rerun(folder, shape=2, **options):
    return sk.Mesh(shape, **{"store": begun(folder / "store"), "resume": "job"} | options)


def names(mesh):
    with mesh._store.catalog() as catalog:
        return [version.name for version in catalog.versions()]


def cycles(xp, x, count, after=lambda x: None):
    totals = []
    for _ in range(count):
        x = x * 0.5 + xp.roll(x, 1, axis=0)
        totals.append(float(x.max()))
        after(x)
    return x, totals


def start(xp, rows=1000):
    return xp.reshape(xp.arange(rows * 700.0), (rows, 700)) % 17


@pytest.mark.parametrize(
    "options",
    [{}, {"machines": 2, "on_failure": "recover"}, {"store": "s3"}],
    ids=["folder", "disks", "bucket"],
)
def test_a_rerun_computes_only_what_follows_the_checkpoint(tmp_path, request, options):
    if "store" in options:
        options = {"store": begun(request.getfixturevalue("bucket"))}
    with unfinished(tmp_path, **options) as mesh:
        x, _ = cycles(sk, start(sk), 6, lambda x: (x.persist(), mesh.wait()))
        each = mesh.stats().bytes_moved // 6
    with rerun(tmp_path, **options) as mesh:
        x, totals = cycles(sk, start(sk), 5, lambda x: (x.persist(), mesh.wait()))
        assert each > 0 == mesh.stats().bytes_moved
        x, more = cycles(sk, x, 2)
        assert mesh.stats().bytes_read >= x.nbytes
        expected = cycles(np, start(np), 7)
        assert totals + more == expected[1]
        os.kill(mesh.workers[1].pid, signal.SIGKILL)
        mesh.recover()
        np.testing.assert_array_equal(x.to_numpy(), expected[0])


def write(path, text):
    if not (path.exists() and path.read_text() == text):
        path.write_text(text)
        return True


def from_save(folder, k):
    if write(folder / "saved", str(k)):
        sk.save(sk.full(9, k), "input")
    return sk.load("input")


def from_zarr(folder, k):
    if write(folder / "zarr", str(k)):
        zarr.create_array(folder / "a.zarr", data=np.full(9, k), overwrite=True)
    return sk.open_zarr(folder / "a.zarr")


def through_xarray(kind):
    def opened(folder, k):
        if write(folder / f"xarray-{kind}", str(k)):
            dataset = xr.Dataset({"a": ("x", np.full(9, k))})
            if kind == "zarr":
                dataset.to_zarr(folder / "b.zarr", mode="w", zarr_format=2)
            else:
                dataset.to_netcdf(folder / "new.nc")
                (folder / "new.nc").rename(folder / "b.nc")
        path = folder / f"b.{kind}"
        return xr.open_dataset(path, chunks={}, chunked_array_type="skerry").a.data

    return opened


def applied(function):
    return sk.apply_gufunc(function, "()->()", sk.ones(9), output_dtypes=float)


def reading_a_file(folder, k):
    (path := folder / "table").write_text(str(k))
    return applied(lambda x: x * int(path.read_text()))


def reading_a_variable(folder, k):
    os.environ["GAIN"] = str(k)
    try:
        return applied(lambda x: x * int(os.environ["GAIN"])).persist()
    finally:
        del os.environ["GAIN"]


def with_an_option(folder, k):
    with np.printoptions(precision=k):
        return applied(lambda x: x * len(str(np.array([np.pi])))).persist()


def written_to(folder, k):
    x = sk.arange(9)
    x[k] = 0
    return x


INGREDIENTS = {
    "a scalar": lambda _, k: sk.ones(9) * k,
    "the sign of zero": lambda _, k: sk.copysign(sk.ones(9), [0.0, -0.0][k - 1]),
    "the call": lambda _, k: [sk.sin, sk.cos][k - 1](sk.ones(9)),
    "the operands' order": lambda _, k: sk.subtract(*[sk.ones(9), sk.arange(9.0)][:: 3 - 2 * k]),
    "a dtype": lambda _, k: sk.full(9, 0.1, dtype=["f4", "f8"][k - 1]),
    "a slice": lambda _, k: sk.arange(9)[k : k + 3],
    "an index": lambda _, k: sk.arange(9)[np.array([k, 5, 0])],
    "a write": written_to,
    "a small operand": lambda _, k: sk.ones(9) * np.full(9, k),
    "a large operand": lambda _, k: sk.asarray(np.append(np.ones(10**5), k)),
    "a seed": lambda _, k: sk.random.default_rng(k).random(9),
    "a save": from_save,
    "a Zarr array": from_zarr,
    "Zarr through xarray": through_xarray("zarr"),
    "NetCDF through xarray": through_xarray("nc"),
}
FUNCTIONS = {
    "a closure": lambda _, k: applied(lambda x: x * k),
    "a function's code": lambda _, k: applied([lambda x: x + 3, lambda x: x - 3][k - 1]),
    "a dict's order": lambda _, k: applied(
        partial(lambda table, x: x * next(iter(table)), dict.fromkeys([k, 3 - k]))
    ),
    "a variable": reading_a_variable,
    "an option": with_an_option,
}


def reads(folder, table, changed=(), **options):
    """Each ingredient's result, and whether it was had without asking the workers."""
    results = {}
    with unfinished(folder, **options) as mesh:
        for name, make in table.items():
            total = make(folder, 1 + (name in changed)).sum()
            results[name] = float(total), total._get().node.is_passed
        sk.random.default_rng().random(1)  # Whatever came before, this run has got further.
        mesh.wait()
    return results


def test_each_ingredient_that_changes_is_computed_again_and_no_other(tmp_path):
    with sk.Mesh(2, store=begun(tmp_path / "store")):
        truth = {
            (name, k): float(make(tmp_path, k).sum())
            for k in (2, 1)
            for name, make in INGREDIENTS.items()
        }
    assert all(truth[name, 1] != truth[name, 2] for name in INGREDIENTS)
    assert reads(tmp_path, INGREDIENTS) == {x: (truth[x, 1], False) for x in INGREDIENTS}
    half = list(INGREDIENTS)[::2]
    expected = {x: (truth[x, 1 + (x in half)], x not in half) for x in INGREDIENTS}
    assert reads(tmp_path, INGREDIENTS, half) == expected
    expected = {x: (truth[x, 2], x in half) for x in INGREDIENTS}
    assert reads(tmp_path, INGREDIENTS, INGREDIENTS) == expected


def reading_in_c(folder, k):
    import h5py

    if write(folder / "hdf5", str(k)):
        with h5py.File(folder / "table.h5", "w") as file:
            file["k"] = k

    def scaled(x):
        with h5py.File(folder / "table.h5") as file:
            return x * file["k"][()]

    return applied(scaled)


def listing_a_folder(folder, k):
    (folder / "tables" / str(k)).mkdir(parents=True, exist_ok=True)
    return applied(lambda x: x * len(list(folder.glob("tables/*"))))


def through_apply_ufunc(_, k):
    x = xr.DataArray(sk.ones(9))
    return xr.apply_ufunc(lambda x: x * k, x, dask="parallelized", output_dtypes=[float]).data


def test_a_function_runs_again_in_every_run(tmp_path):
    others = reading_a_file, reading_in_c, listing_a_folder, through_apply_ufunc
    table = FUNCTIONS | {make.__name__: make for make in others}
    for k in 1, 1, 2:
        with sk.Mesh(2, pure=False):
            truth = {name: (float(make(tmp_path, k).sum()), False) for name, make in table.items()}
        assert reads(tmp_path, table, table if k == 2 else (), pure=False) == truth


def test_a_function_that_may_have_read_anything_else_is_never_reused(tmp_path):
    def by_a_program(folder, k):
        (path := folder / "table").write_text(str(k))
        return applied(lambda x: x * int(subprocess.check_output(["cat", path])))

    def changed_meanwhile(folder, k):
        with (program := (result := reading_a_file(folder, k))._program).lock:
            program.flush()
            program.wait()  # It has run, but the driver has yet to hear of its files.
        (folder / "table").write_text(str(k))  # An audit would see other contents.
        return result

    for make in changed_meanwhile, changed_meanwhile, by_a_program:
        assert reads(tmp_path, {"f": make}, pure=False) == {"f": (9, False)}
    assert reads(tmp_path, {"f": by_a_program}, ["f"], pure=False) == {"f": (18, False)}


def test_a_function_that_has_written_a_file_is_never_reused(tmp_path):
    def with_a_cache(x):
        if not cache.exists():
            cache.write_text("1")
        return x * int(cache.read_text())

    cache, table = tmp_path / "cache", {"f": lambda *_: applied(with_a_cache)}
    assert reads(tmp_path, table, shape=1, pure=False) == {"f": (9, False)}
    cache.write_text("2")
    assert reads(tmp_path, table, shape=1, pure=False) == {"f": (18, False)}


@pytest.mark.parametrize("change", [Path.unlink, lambda path: path.write_text("2")])
def test_a_function_is_not_put_off_until_the_script_has_changed_its_file(tmp_path, change):
    for run in unfinished, rerun:
        with run(tmp_path, pure=False):
            x = reading_a_file(tmp_path, 1).persist()
            change(tmp_path / "table")
            sk.to_zarr(x, tmp_path / "out.zarr", overwrite=True)
            del x
        assert zarr.open_array(tmp_path / "out.zarr")[:].tolist() == [1] * 9


def test_a_function_is_not_put_off_though_the_last_run_dropped_its_result(tmp_path):
    with unfinished(tmp_path, pure=False):
        reading_a_file(tmp_path, 1).persist()
    with rerun(tmp_path, pure=False):
        early, late = (reading_a_file(tmp_path, 1).persist() for _ in range(2))
        assert early.to_numpy().tolist() == [1] * 9
        (tmp_path / "table").write_text("2")
        assert float(early.sum()) == 9
        assert late.to_numpy().tolist() == [1] * 9


def test_a_rerun_keeps_the_checkpoint_however_long_it_took_to_read(tmp_path):
    with unfinished(tmp_path):
        x = start(sk).persist()
    with contextlib.suppress(Crash), rerun(tmp_path) as mesh, mesh._program.lock:
        mesh.wait()
        mesh._supervisor.current.worked += 100
        raise Crash
    with rerun(tmp_path):
        x = start(sk)
        assert x._get().node.sources


@pytest.mark.parametrize("writes", [False, True])
def test_calls_that_were_put_off_never_cost_a_rerun_its_room(tmp_path, writes):
    for run in unfinished, rerun:
        with run(tmp_path, memory_limit="24MiB", spill=False):
            x, total = start(sk), 0
            for turn in range(12):
                x = sk.roll(x, 1, axis=0) + (turn if writes else np.full(x.shape, turn * 1.0))
                if writes:
                    x = sk.apply_gufunc(lambda v: +v, "()->()", x, output_dtypes=float)
                    sk.to_zarr(x.persist(), tmp_path / "out.zarr", overwrite=True)
                total = (total + x.max()).persist()
                if turn == 1 and run is rerun:
                    added = x.min()  # This needs what the rerun will have given up.
            assert float(total) == sum(16 + np.arange(12).cumsum())
            assert run is unfinished or float(added) == 1


def test_an_exception_leaves_a_checkpoint_of_the_work_at_risk(tmp_path):
    with pytest.raises(Crash), rerun(tmp_path) as mesh, mesh._program.lock:
        x, _ = cycles(sk, start(sk), 2)
        mesh.wait()
        mesh._supervisor.current.worked += 100
        raise Crash
    with rerun(tmp_path) as mesh:
        x, _ = cycles(sk, start(sk), 2)
        assert x._get().node.sources


@pytest.mark.parametrize(
    "event", [None, "saved over", "another begun", "chunks lost", "other value", "other label"]
)
def test_a_save_is_skipped_only_if_that_very_value_is_still_there(tmp_path, event):
    with unfinished(tmp_path) as mesh:
        sk.save({"a": sk.arange(9) + 1}, "x")
        first = mesh._store.find("x").folder
        assert int(sk.load("x")["a"].sum()) == 45
    if event == "saved over":
        with sk.Mesh(1, store=begun(tmp_path / "store")):
            sk.save({"a": sk.arange(9)}, "x")
    elif event == "another begun":
        (tmp_path / "store/.skerry/leases" / f"{first[:-8]}ffffffff").touch()
    elif event == "chunks lost":
        for chunk in tmp_path.glob(f"store/.skerry/versions/{first}/*/c.*"):
            chunk.unlink()
    label, k = "ab"[event == "other label"], 1 + (event == "other value")
    with rerun(tmp_path) as mesh:
        sk.save({label: sk.arange(9) + k}, "x")
        total = sk.load("x")[label].sum()
        assert int(total) == 36 + 9 * k
        assert (mesh._store.find("x").folder == first) == total._get().node.is_passed == (not event)


def test_a_name_is_still_held_between_a_checkpoints_commit_and_its_pin(tmp_path):
    def waits():
        seen.append(True)
        raise Crash

    def pin(*arguments):
        store.pin = real  # After a slow checkpoint, the closing error is worth another.
        with store.catalog() as catalog, contextlib.suppress(Crash):
            claim.Claim(store, "job")._outwait_holders(catalog, waits)
        return real(*arguments)

    with unfinished(tmp_path, 1) as mesh:
        store, seen = mesh._store, []
        real, store.pin = store.pin, pin
    assert seen == [True]


def test_what_has_no_dependable_identity_is_never_reused(tmp_path):
    def mapped(folder, k):
        x = sk.ones(9)
        return sk.local_map(lambda comm, shard: shard, x, placements=x.placements)

    def from_dask(folder, k):
        import dask.array

        return sk.asarray(dask.array.ones(9, chunks=3), unchanging=True)

    table = {
        "no seed": lambda *_: sk.random.default_rng().random(9),
        "local_map": mapped,
        "a function after setup": lambda *_: applied(lambda x: x),
        "a source with no version": from_dask,
    }
    first, second = (reads(tmp_path, table, setup=dict) for _ in range(2))
    assert first["no seed"] != second["no seed"]
    assert not any(is_reused for _, is_reused in second.values())


@pytest.mark.parametrize(
    "what", ["shape", "source", "package", "hash seed", "setup", "imports", "cpu"]
)
def test_another_mesh_or_other_software_starts_afresh(tmp_path, monkeypatch, caplog, what):
    table = {"x": INGREDIENTS["a scalar"]}
    monkeypatch.syspath_prepend(tmp_path)
    reads(tmp_path, table)
    if what == "source":
        monkeypatch.setattr(
            keys, "numerics", SimpleNamespace(**vars(numerics) | {"versions": dict})
        )
    elif what == "hash seed":
        monkeypatch.setattr(numerics, "HASH_SEED", numerics.HASH_SEED + 1)
    elif what == "package":
        (tmp_path / "gsw-9.9.dist-info").mkdir()
    elif what == "cpu":
        monkeypatch.setattr(sk.Mesh, "instruction_set", "other")
    options = {"shape": (2, 1), "setup": dict, "imports": ["json"]}
    assert reads(tmp_path, table, **{k: options[k] for k in {what} & {*options}}) == {
        "x": (9, False)
    }
    assert "starts afresh" in caplog.text


def test_an_error_that_a_value_carries_is_raised_in_every_run(tmp_path):
    for run in unfinished, rerun:
        with run(tmp_path):
            x = start(sk)
            bad = x[sk.arange(1000) + 1]
            small = bad.sum()
            for value in small, bad:
                with pytest.raises(IndexError):
                    value.to_numpy()


@pytest.mark.parametrize("ending", [None, Crash, KeyboardInterrupt, SystemExit])
def test_only_a_clean_end_removes_the_checkpoint(tmp_path, ending):
    with contextlib.suppress(ending or ()), rerun(tmp_path) as mesh:
        x = start(sk)
        for _ in range(3):
            x = (x + 1).persist()
            assert checkpoint(mesh)
        if ending:
            raise ending
    assert names(mesh) == [NAME] * bool(ending)
    assert len(list((tmp_path / "store/.skerry/versions").iterdir())) == bool(ending)


def test_an_open_mesh_holds_its_name(tmp_path, monkeypatch):
    monkeypatch.setattr(claim, "RENEWAL", 0.5)
    monkeypatch.setattr(claim, "SILENCE", 600)
    with rerun(tmp_path) as mesh:
        with pytest.raises(sk.StoreError, match=f"still open, in process {os.getpid()} on this"):
            rerun(tmp_path)
        assert checkpoint(mesh)


@pytest.mark.parametrize("has_looked", [False, True])
def test_a_driver_that_wakes_cannot_replace_or_remove_its_heirs_checkpoint(
    tmp_path, monkeypatch, has_looked
):
    monkeypatch.setattr(claim, "SILENCE", -600)
    with rerun(tmp_path) as old:
        x = start(sk).persist()
        assert checkpoint(old)
        with unfinished(tmp_path) as new:
            sk.ones(3)
        if has_looked:  # It was paused just after it saw that the name was its own.
            monkeypatch.setattr(claim.Claim, "is_lost", lambda *_: False)
        assert not checkpoint(old)
        np.testing.assert_array_equal(x.to_numpy(), start(np))
    assert old._store.find(NAME).folder == new._program.job.claim.pin.version.folder


@pytest.mark.parametrize("pattern", ["*/c.*", "[!r]*/c.*"], ids=["record", "array"])
def test_a_damaged_checkpoint_costs_only_time(tmp_path, pattern):
    with unfinished(tmp_path):
        x, _ = cycles(sk, start(sk), 2)
    chunks = list(tmp_path.glob(f"store/.skerry/versions/*/{pattern}"))
    assert chunks
    for chunk in chunks:
        chunk.write_bytes(bytes(chunk.stat().st_size))
    with rerun(tmp_path) as mesh:
        x, _ = cycles(sk, start(sk), 3)
        np.testing.assert_array_equal(x.to_numpy(), cycles(np, start(np), 3)[0])
        assert checkpoint(mesh)


def test_a_long_run_of_calls_that_is_needed_after_all_goes_in_several_batches(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(job, "BATCH_LENGTH", 16)
    with unfinished(tmp_path):
        cycles(sk, start(sk, 9), 60)
    with rerun(tmp_path) as mesh:
        x, _ = cycles(sk, start(sk, 9), 50)
        sent = mesh._supervisor.current.sent
        np.testing.assert_array_equal(x.to_numpy(), cycles(np, start(np, 9), 50)[0])
        assert mesh._supervisor.current.sent > sent + 8


def test_a_checkpoint_asks_room_for_what_the_script_has_read(tmp_path, monkeypatch, caplog):
    with rerun(tmp_path) as mesh, mesh._program.lock, monkeypatch.context() as patch:
        read, own = sk.arange(2**20).to_numpy(), mesh._program.checkpoints
        patch.setattr(own, "_has_room", lambda nbytes: nbytes <= read.nbytes)
        patch.setattr(own, "_is_due", lambda *_: True)
        own._periodic()
        assert "too little room" in caplog.text


def test_an_idle_notebook_checkpoints(tmp_path, monkeypatch):
    with rerun(tmp_path) as mesh:
        x = start(sk).persist()
        with mesh._program.lock:
            monkeypatch.setattr(policy.CheckpointPolicy, "_is_due", lambda *_: True)
            mesh._program.checkpoints._idle_at = None
        assert comes_true(lambda: x._get().node.sources, 120, 0.05)


SCRIPT = """
    import os, sys
    import numpy as np
    import skerry as sk

    sk.init_store(sys.argv[1])
    with sk.Mesh((2, 1), store="file://" + sys.argv[1], resume="job") as mesh:
        x = sk.random.default_rng(0).random((400, 300))
        for cycle in range(3):
            x = np.tanh(x)
            x = sk.sort(x @ sk.linalg.eigh(x.T @ x)[1], axis=0).cumsum(axis=0) / x.std()
            print(float(sk.fft.rfft(x, axis=0).real.sum()), flush=True)
        if input() == "die":
            mesh.release()
            os.kill(os.getpid(), 9)
        print(mesh.stats().bytes_moved)
"""


def test_another_process_has_the_same_keys_and_takes_a_killed_drivers_name(tmp_path):
    (script := tmp_path / "job.py").write_text(textwrap.dedent(SCRIPT))
    words = sys.executable, script, tmp_path / "store"
    first, second = (
        subprocess.run(words, input=x, text=True, capture_output=True, timeout=300)
        for x in ("die", "live")
    )
    assert first.returncode == -signal.SIGKILL, first.stderr
    assert second.stdout == first.stdout + "0\n", second.stderr


@pytest.mark.parametrize(
    ("options", "error"),
    [
        ({"resume": "job"}, "needs a store="),
        ({"resume": True, "store": Path("x")}, "must be a name"),
        ({"resume": "", "store": Path("x")}, "cannot name"),
    ],
)
def test_bad_arguments_are_refused(options, error):
    with pytest.raises((TypeError, ValueError), match=error):
        sk.Mesh(1, **options)
