"""A user's function computes what it would in the script, or raises."""

import importlib
import os
import subprocess
import sys
import textwrap
import time
from importlib.util import find_spec
from pathlib import Path

from tests.support.cases import TRIGGER, case, main
from tests.support.scenes.sites import (
    await_nodes,
    isolated,
    last_line,
    need,
    python,
    start_node,
    until,
)


@case("wrong", seconds=60)
def made_up_data_of_the_trial_ends_up_in_the_result():
    """P1 and P40: a function runs with the values that it had when it was applied. Plain use.

    A filter makes its window at its first call, from the length of the rows, and keeps it. Every
    chunk has whole rows, so it gives the same answer for the same block. `sk.map_blocks` with no
    dtype first calls it on a made-up block of one element. The window of length 1 that this leaves
    is then sent to the workers, where it broadcasts. Expected: the tapered rows, or a refusal. Got:
    the rows untapered, with no error. The audit agrees, as the script's object is spoilt too.

    Cause: `trial` in api/functions/applying.py calls the user's own object, and `map_blocks` in
    api/blocks.py (through `_dtype_of`) does that before the function is captured. Every other
    caller of `trial` leaves the same state behind in the script.
    """
    import numpy as np

    import skerry as sk

    class Taper:
        window = None

        def __call__(self, rows):
            if self.window is None:
                self.window = np.hanning(rows.shape[-1])
            return rows * self.window

    data = np.random.default_rng(0).random((8, 16))
    with sk.Mesh(2):
        x = sk.rechunk(sk.asarray(data), (2, -1))
        try:
            got = sk.map_blocks(Taper(), x, dtype=None if TRIGGER else float).to_numpy()
        except (sk.PlanError, RuntimeError, ValueError):
            assert TRIGGER
            return
    assert np.allclose(got, Taper()(data)), f"it is off by {np.abs(got - Taper()(data)).max():.2f}"


@case("wrong", seconds=90)
def file_replaced_while_a_function_runs_is_mixed_into_one_result():
    """P8 and P113: a read raises if a file that the function read has changed. Plain use.

    The workers begin a slow function in the background. A second later the script, or the next
    cell, puts a new table in place by a rename, and then reads the result. Expected: all from the
    old table, all from the new, or an error. Got: the first chunks from one and the rest from the
    other. The file is opened in Python, by the function itself, and the audit is the default.
    """
    import numpy as np

    import skerry as sk

    def calibrate(block):
        gain = float(Path("gain.txt").read_text())
        time.sleep(0.15)
        return block * gain

    for workers in 1, 3:
        Path("gain.txt").write_text("2")
        Path("new.txt").write_text("3")
        with sk.Mesh(workers):
            x = sk.rechunk(sk.asarray(np.ones((20 * workers, 1000))), (1, -1))
            y = sk.map_blocks(calibrate, x, dtype=float)
            time.sleep(1)
            if TRIGGER:
                os.replace("new.txt", "gain.txt")
            try:
                values, counts = np.unique(y.to_numpy(), return_counts=True)
            except RuntimeError:
                assert TRIGGER
                continue
        assert len(values) == 1, f"one result has the gains {values}, in {counts} elements"


# Machines with other versions of packages


def altered_copy(package, folder, additions):
    """Stands for another release of an installed package: links to its files, but for some that
    have more text. Returns the import path of a machine that has it."""
    own = Path(find_spec(package).origin).parent
    os.mkdir(folder)
    subprocess.run(["cp", "-rs", own, *own.parent.glob(f"{package}.libs"), folder], check=True)
    for name, text in additions.items():
        (file := Path(folder, package, name)).unlink()
        file.write_text((own / name).read_text() + textwrap.dedent(text))
    return path_with(folder)


def path_with(folder):
    return os.pathsep.join(filter(None, [os.path.abspath(folder), os.environ.get("PYTHONPATH")]))


@case("wrong", seconds=150)
@isolated
def machine_with_another_scipy_gives_other_values():
    """P1, P35 and P174: `skerry.scipy` gives SciPy's values, and a machine that would compute
    otherwise is refused by name. Plain use, on a cluster where one machine has an older SciPy.
    docs/clusters.md asks only for the same Skerry, NumPy and Python.

    With the real SciPy 1.15.0 on one of two machines and 1.17.1 elsewhere, `stats.trim_mean` of
    eight rows that each have a gap gave four NaN and four numbers. The script's SciPy gives eight
    NaN. Expected: that, or a refusal. To need no download, the case imitates that older release.

    Cause: `shipped` in scipy/_lines.py sends such calls as `Plain` (shipping/capture.py), which
    carries no versions and is not audited, and `versions` in cluster/numerics.py leaves SciPy out.
    The same goes for any other package that Skerry's own steps import on a worker.
    """
    need("scipy")
    older = """
        def trim_mean(a, proportiontocut, axis=0):
            a = np.moveaxis(np.sort(a, axis), axis, 0)
            cut = int(proportiontocut * len(a))
            return a[cut : len(a) - cut].mean(0)
    """
    changes = {"stats/_stats_py.py": older, "__init__.py": "\n__version__ = '1.15.0'\n"}
    start_node(0, "--cores=1")
    start_node(1, "--cores=1", PYTHONPATH=altered_copy("scipy", "old", changes if TRIGGER else {}))
    await_nodes(2)
    code = """
        import scipy.stats
        from skerry.scipy import stats
        data = np.random.default_rng(0).normal(size=(8, 100_000))
        data[:, 3] = np.nan
        try:
            with sk.Mesh(2, cluster=HEAD, machines=2):
                x = sk.asarray(data, placements=[sk.Shard(0)])
                got = stats.trim_mean(x, 0.1, axis=1).to_numpy()
            wanted = scipy.stats.trim_mean(data, 0.1, axis=1)
            print("right" if np.allclose(got, wanted, equal_nan=True) else got.round(4).tolist())
        except (sk.MeshError, sk.PlanError) as error:
            print("refused" if "scipy" in str(error).lower() else repr(error))
    """
    said = last_line(python("job.py", code))
    assert said in ("right", "refused" * TRIGGER), f"SciPy gives eight NaN, and the mesh {said}"


def install_tides(folder, version, datum):
    """A package as pip leaves it. Like many, it has its version only in its metadata."""
    (packages := Path(folder, "site-packages")).mkdir(parents=True)
    code = f"import time\ndef height(a):\n    time.sleep(0.3)\n    return a - {datum}\n"
    (packages / "tides.py").write_text(code)
    (info := packages / f"tides-{version}.dist-info").mkdir()
    (info / "METADATA").write_text(f"Metadata-Version: 2.1\nName: tides\nVersion: {version}\n")
    (info / "RECORD").write_text("tides.py,,\n")
    (info / "top_level.txt").write_text("tides\n")
    return path_with(packages)


@case("wrong", seconds=150)
@isolated
def other_version_of_a_package_goes_unseen_unless_it_is_a_plain_attribute():
    """P188: "A function raises if a worker has another version of a package that it names". Plain
    use, on a cluster where one machine has missed an upgrade.

    The script and one machine have tides 2.0, and the other machine 1.0. Expected: a refusal. Got:
    half of the result from each version. The function takes over 2 s, so only one block is audited.

    Cause: `version_of` in shipping/pickling/fingerprints.py looks only for `__version__` in the
    module's dict. So there is no check for a package that has its version in its metadata alone,
    or that works it out on demand, as some of the listed ones do.
    """
    new, old = install_tides("new", "2.0", 0.25), install_tides("old", "1.0", 0.5)
    start_node(0, "--cores=1", PYTHONPATH=old if TRIGGER else new)
    start_node(1, "--cores=1", PYTHONPATH=new)
    await_nodes(2)
    code = """
        import tides
        try:
            with sk.Mesh(2, cluster=HEAD, machines=2, imports=["tides"]):
                x = sk.rechunk(sk.asarray(np.ones((20, 100_000))), (1, -1))
                print(np.unique(sk.map_blocks(tides.height, x, dtype=float).to_numpy()))
        except (sk.MeshError, sk.PlanError, RuntimeError) as error:
            print("refused" if "tides" in str(error) else repr(error))
    """
    said = last_line(python("job.py", code, PYTHONPATH=new))
    assert said in ("[0.75]", "refused" * TRIGGER), f"every height is 0.75, and it gives {said}"


@case("security", seconds=120)
@isolated
def function_that_holds_environ_takes_every_credential_to_the_cluster():
    """P189: "A variable that looks like a credential reaches a function only if that names it, or
    the script set it". Plain use: the script says `from os import environ`.

    The function wants only `environ["GAIN"]`. Expected: the keys in the analyst's shell stay with
    the script, as they do if it says `os.environ`. Got: all of them are on the workers, which run
    under the account that every member of the cluster has the use of.

    Cause: `os.environ` is not among the `HOLDERS` of shipping/environment/option_table.py, so
    `_Pickler` sends it by value, past `_variables` in shipping/environment/surroundings.py. So it
    does wherever else a function's objects refer to it.
    """
    start_node(0, "--cores=1")
    await_nodes(1)
    code = """
        from os import environ

        def scale(comm):
            found = sum(value.startswith("made-up-") for value in ENVIRON.values())
            return np.array([int(ENVIRON["GAIN"]), found])

        with sk.Mesh(1, cluster=HEAD):
            try:
                print(*sk.local_map(scale, placements=[sk.Replicate()]).to_numpy())
            except (sk.PlanError, TypeError):
                print("refused")
    """.replace("ENVIRON", "environ" if TRIGGER else "os.environ")
    keys = dict.fromkeys(["CDSAPI_KEY", "GITHUB_TOKEN", "PGPASSWORD"], "made-up-for-this-case")
    said = last_line(python("job.py", code, GAIN="2", **keys))
    assert said in ("2 0", "refused" * TRIGGER), f"the gain and the credentials on a worker: {said}"


# Tables that change between two reads


def assert_of_one_table(look_up, publish):
    """A streamed map of classes goes through a table, and is read in two halves. In between, the
    entry of a rare class is corrected. `publish(k)` puts a table with that entry in place."""
    import numpy as np
    import zarr

    import skerry as sk

    classes = np.zeros((40, 200_000), np.uint8)  # more than the audit takes
    classes[[7, 33], 0] = 1
    zarr.create_array("classes.zarr", data=classes, chunks=(1, 200_000))
    with sk.Mesh(1, pure=False):
        x = sk.rechunk(sk.open_zarr("classes.zarr"), (1, -1))
        publish(2.0)
        float(
            sk.map_blocks(look_up, x, dtype=float)[0, 0]
        )  # an earlier cell, which did the imports
        y = sk.map_blocks(look_up, x, dtype=float)
        north = y[:20].to_numpy().max()
        if TRIGGER:
            publish(3.0)
        try:
            south = y[20:].to_numpy().max()
        except RuntimeError as error:
            assert "persist()" in str(error)
            return
    assert north == south, f"one result has {north} and {south} for the same class"


@case("wrong", seconds=60)
def new_file_in_a_folder_that_a_function_lists_is_mixed_into_its_result():
    """P8, P113 and P145: a result is never pieced together from two states of what its function
    reads. Plain use: it takes the latest table in a folder, and another arrives between two reads.
    Expected: one table's values, or an error. Got: half of the result from each.
    """
    import numpy as np

    os.mkdir("tables")
    assert_of_one_table(
        lambda classes: np.load(max(Path("tables").glob("*.npy")))[classes],
        lambda k: np.save(f"tables/release-{k}.npy", [1.0, k]),
    )


@case("wrong", seconds=60)
def edited_file_of_parameters_in_python_is_mixed_into_a_result():
    """P8 and P113: a read raises if a file that the function read has changed. Plain use: it reads
    its parameters by `runpy.run_path("parameters.py")`, and that is edited between two reads.
    Expected: one table's values, or an error. Got: half of the result from each.
    """
    import runpy

    import numpy as np

    assert_of_one_table(
        lambda classes: np.array(runpy.run_path("parameters.py")["ALBEDO"])[classes],
        lambda k: Path("parameters.py").write_text(f"ALBEDO = [1.0, {k}]"),
    )


@case("wrong", seconds=60)
def table_that_arrow_maps_at_each_call_is_mixed_into_a_result():
    """P8 and P113. Plain use: the function maps an Arrow file anew for each block, and keeps
    nothing. The file is replaced between two reads. Expected: one table's values, or an error. Got:
    half of the result from each. It is noticed only in the application that first imports Arrow.
    """
    need("pyarrow")
    import pyarrow as pa
    import pyarrow.feather

    def look_up(classes):
        with pa.memory_map("albedo.arrow") as file:
            return pa.ipc.open_file(file).get_batch(0)["albedo"].to_numpy()[classes]

    def publish(k):
        pa.feather.write_feather(pa.table({"albedo": [1.0, k]}), "new", compression="uncompressed")
        os.replace("new", "albedo.arrow")

    assert_of_one_table(look_up, publish)


@case("wrong", seconds=60)
def mapped_parquet_file_is_mixed_into_a_result():
    """P113. `ParquetFile(memory_map=True)` opens its file in C, and calls no `read`."""
    need("pyarrow")
    import pyarrow as pa
    import pyarrow.parquet as pq

    def look_up(classes):
        with pq.ParquetFile("albedo.parquet", memory_map=True, pre_buffer=False) as file:
            return file.read(use_threads=False)["albedo"].to_numpy()[classes]

    def publish(k):
        pq.write_table(pa.table({"albedo": [1.0, k]}), "new")
        os.replace("new", "albedo.parquet")

    assert_of_one_table(look_up, publish)


@case("wrong", seconds=60)
def other_table_of_the_same_size_and_date_is_mixed_into_a_result():
    """P8 and P113. Rare: two tables of over 1 MiB have one size and one date, as when they come
    from one archive, and a link is moved from one to the other between two reads. Expected: one
    table's values, or an error. Got: half of the result from each.
    """
    import numpy as np

    def publish(k):
        np.save(f"table-{k}.npy", np.r_[1.0, np.full(200_000, k)])
        os.utime(f"table-{k}.npy", (1e9, 1e9))
        os.symlink(f"table-{k}.npy", "new")
        os.replace("new", "current.npy")

    assert_of_one_table(lambda classes: np.load("current.npy")[classes], publish)


@case("wrong", seconds=60)
def large_integers_are_rounded_to_a_guessed_float():
    """P186: "A result that would lose values in the guessed dtype raises". Rare: integers over
    2**53.

    The function gives the 64-bit id of the first cell that is over 30 degrees, and NaN if none is.
    Every real row has one, so `np.vectorize` gives the ids. The made-up row has none, so float64 is
    guessed. Expected: the ids, or an error. Got: other ids.

    Cause: `_may_cast` in shipping/capture.py trusts `np.can_cast`, which calls this cast safe.
    """
    import numpy as np

    import skerry as sk

    ids = np.arange(1, 6) + 2 ** (60 if TRIGGER else 40)

    def first_hot(row):
        return ids[(row > 30).argmax()] if (row > 30).any() else np.nan

    with sk.Mesh(2):
        try:
            got = sk.apply_gufunc(first_hot, "(n)->()", 31 * sk.eye(5), vectorize=True).to_numpy()
        except TypeError:
            assert TRIGGER
            return
    assert list(map(int, got)) == ids.tolist(), f"five ids have become {set(map(int, got))}"


@case("promise", seconds=120)
def reading_a_slice_of_a_formula_decodes_it_again_for_every_tile():
    """P58: "A selection decodes only its own chunks ... also through elementwise work". Plain use,
    with the default settings and memory to spare, for a slice of under half of a file.

    `(sst - 273.15).isel(time=slice(40)).values` is 61 MiB. Expected: that much decoded, as for
    `sst.isel(...) - 273.15`. Got: 40 times as much. A year of such maps, 556 MiB, decoded 40 GiB
    and took 23 s against 2. A user's function behind it is called as many times on each chunk. The
    values are right.

    Cause: `_from_workers` in driver/data/transfers.py stores the value after its first tile, "or it
    would be made again for every tile", but not if it is a view. A view of a result that is not
    stored is therefore computed whole for each tile that is sent, with all the work behind it.
    """
    need("xarray")
    import numpy as np
    import xarray as xr

    import skerry as sk

    data = xr.Dataset({"sst": (("time", "y", "x"), np.full((120, 400, 500), 290.0))})
    data.to_zarr("sst.zarr", encoding={"sst": {"chunks": (1, 400, 500)}}, consolidated=False)
    with sk.Mesh(2) as mesh:
        sst = xr.open_zarr("sst.zarr", chunked_array_type="skerry", consolidated=False).sst
        days = {"time": slice(40)}
        got = ((sst - 273.15).isel(days) if TRIGGER else sst.isel(days) - 273.15).values
        read = mesh.stats().bytes_read
    assert read <= 3 * got.nbytes, f"it decoded {read >> 20} MiB, to give {got.nbytes >> 20}"


@case("wrong", seconds=90)
def successor_imports_a_constant_that_was_edited_while_the_job_ran():
    """P14, P40 and P130: a recovery ends with the same bits. An ordinary fault, after the analyst
    has edited a constant in a declared module of their own, ready for the next run.

    The script has not reloaded it, and nor have the workers that survive. The replacement of a
    killed worker imports the new text. Expected: the script's gain, or the refusal that an edited
    function gets. Got: half of the result from each. It takes over 2 s, so only one block is
    audited.

    Cause: `version_of` in shipping/pickling/fingerprints.py knows a module of the user's only by
    the code of its functions, and by nothing else in its source.
    """
    source = "import time\nGAIN = {}\ndef tidy(a): return abs(a)\n"
    source += "def calibrate(a): time.sleep(0.3); return a * GAIN\n"
    Path("model.py").write_text(source.format(2))
    Path("edited.py").write_text(source.format(30 if TRIGGER else 2))
    code = """
        import model
        sk.init_store("store")
        with sk.Mesh(2, machines=2, imports=["model"], on_failure="recover", store="store") as mesh:
            x = sk.rechunk(sk.ones((20, 100_000)), (1, -1))
            float(sk.map_blocks(model.tidy, x, dtype=float).sum())
            os.replace("edited.py", "model.py")
            os.kill(mesh.workers[0].pid, signal.SIGKILL)
            try:
                print(np.unique(sk.map_blocks(model.calibrate, x, dtype=float).to_numpy()))
            except (sk.MeshError, sk.PlanError, RuntimeError):
                print("refused")
    """
    said = last_line(python("job.py", code))
    assert said in ("[2.]", "refused" * TRIGGER), f"the gain is 2, and the result has {said}"


@case("wrong", seconds=120)
@isolated
def analysts_variable_is_taken_for_the_machines_and_left_behind():
    """P1 and P79: a function gets the script's environment. docs/clusters.md: "Your script stays
    the same". Plain use, with a variable whose name begins as one of a machine's does.

    The job is run as `SSH_OFFSET=0.5 python job.py`, and its function names that variable. A local
    mesh adds 0.5. Expected: the same under `skerry node`, or a refusal. Got: the function's
    default, in silence, since `local_map` is not audited. So it is for `TEMP`, `HOST`, `RAY_...`
    and `LD_...`.

    Cause: `_MACHINES_OWN` in shipping/environment/surroundings.py goes by prefixes, and
    `_variables` holds such a variable back even if the function names it and the worker has none.
    """
    start_node(0, "--cores=1")
    await_nodes(1)
    name = "SSH_OFFSET" if TRIGGER else "HEIGHT_OFFSET"
    code = f"""
        def adjust(comm, heights):
            return heights + float(os.environ.get({name!r}, 0))

        with sk.Mesh(1, cluster=HEAD):
            x = sk.ones(4)
            try:
                print(float(sk.local_map(adjust, x, placements=x.placements).mean()))
            except (sk.MeshError, sk.PlanError) as error:
                print("refused" if {name!r} in str(error) else repr(error))
    """
    said = last_line(python("job.py", code, **{name: "0.5"}))
    assert said in ("1.5", "refused" * TRIGGER), f"with {name}=0.5 it gives {said}"


WITH_RESOLVER = """
    import re, yaml

    def configure():  # the usual remedy for PyYAML's taking "1e3" for text
        pattern = re.compile(r"^\\d+e\\d+$")
        yaml.SafeLoader.add_implicit_resolver("tag:yaml.org,2002:float", pattern,
    list("0123456789"))

    def ceiling():
        return value if isinstance(value := yaml.safe_load("1e3"), float) else np.inf

    configure()
    mesh = sk.Mesh(2, setup={setup})
    try:
{body}
    except (sk.PlanError, RuntimeError):
        print("refused")
"""


def with_resolver(body):
    need("yaml")
    body = textwrap.indent(textwrap.dedent(body), " " * 8)
    code = WITH_RESOLVER.format(setup=None if TRIGGER else "configure", body=body)
    said = last_line(python("job.py", code))
    assert said in ("1000", "refused" * TRIGGER), f"the largest is 1000, and it gives {said}"


@case("wrong", seconds=60)
def resolver_of_pyyaml_does_not_reach_the_workers():
    """K14. P40 and P111. Plain use, if the setting matters to few elements.

    The script teaches PyYAML to read "1e3", and the function clips at that. Only one element is
    above it. Expected: 1000, or a refusal. Got: 5000.

    Cause: shipping/packages.py lists PyYAML as a dependency, with no row in the `TABLE` of
    shipping/environment/option_table.py, and the audit's sample misses that element.
    """
    with_resolver("""
        data = np.ones((64, 100_000))
        data[13, 5] = 5000
        x = sk.rechunk(sk.asarray(data), (1, -1))
        print(round(float(sk.map_blocks(lambda a: np.minimum(a, ceiling()), x).max())))
    """)


@case("wrong", seconds=60)
def default_audit_passes_any_function_that_adds_a_little_noise():
    """K15. P1 and P112. Plain use; docs/own-functions.md admits it as a limit.

    As above, but every element is wrong. The function also adds unseeded noise of about 0.01, as a
    jitter does. Expected: 1000, or a refusal. Got: 5000.

    Cause: `_Comparison.explain` in shipping/checks/audit.py excuses a difference of any size once
    the function has failed to repeat itself, and "auto" lets that pass.
    """
    with_resolver("""
        def clip(a):
            return np.minimum(a, ceiling()) + 0.02 * np.random.default_rng().random(a.shape)
        print(round(float(sk.map_blocks(clip, sk.full(1000, 5000.0)).max())))
    """)


@case("wrong", seconds=120)
def element_of_a_ufunc_in_c_changes_between_two_reads():
    """K26. P113. Rare: a compiled ufunc that reads something which then changes.

    A declared package's ufunc has a gain that depends on whether a file exists. Its result is
    streamed. Expected: the second read of an element gives what the first did, or raises. Got: 2,
    and then 3. A file that such a ufunc opens is watched, so that route does raise.

    Cause: `_portable` in api/ufuncs.py marks it "ufunc in C", which gets no checksums, and so
    no `first_block` in driver/verdicts.py.
    """
    need("numba")
    os.mkdir("site-packages")
    Path("site-packages/sensor.py").write_text(
        "import ctypes, pathlib, numba\n"
        "@ctypes.CFUNCTYPE(ctypes.c_double)\n"
        "def gain(): return 3.0 if pathlib.Path('serviced').exists() else 2.0\n"
        "def calibrate(x): return x * gain() if x else 0.0\n"
        "compiled = numba.vectorize(['f8(f8)'])(calibrate)\n"
        "calibrate = compiled.ufunc\n"
    )
    code = f"""
        import pathlib, sensor
        with sk.Mesh(1, imports=["sensor"], pure=False):
            sk.to_zarr(sk.eye(2000), "counts.zarr", chunks=(100, 2000))
            y = sensor.calibrate(sk.open_zarr("counts.zarr"))
            first = float(y[7, 7])
            pathlib.Path("{"serviced" if TRIGGER else "unrelated"}").touch()
            try:
                print(first, float(y[7, 7]))
            except RuntimeError as error:
                print(error, "refused", sep="\\n")
    """
    said = last_line(python("job.py", code, PYTHONPATH=path_with("site-packages")))
    assert said in ("2.0 2.0", "refused" * TRIGGER), f"two reads of one element give {said}"


@case("hang", seconds=90)
@isolated
def tracing_a_function_that_starts_a_program_leaves_a_stuck_process():
    """K38. P7 and P17. Plain use: a function calls another program, and its result is not stored.

    Expected: once a read has returned, the mesh has the processes that it had before. Got: each
    application leaves a copy of the worker, which waits for ever.
    """
    need("psutil")
    import numpy as np
    import psutil

    import skerry as sk

    def scale(block):
        return block * 2 + (os.system("true") if TRIGGER else 0)

    def processes():
        return {x.pid for x in psutil.process_iter(["status"]) if x.info["status"] != "zombie"}

    with sk.Mesh(1, pure=False):
        sk.to_zarr(sk.ones((2000, 2000)), "ones.zarr", chunks=(100, 2000))
        x = sk.rechunk(sk.open_zarr("ones.zarr"), (100, -1))
        assert float(sk.map_blocks(np.copy, x, dtype=float)[7, 7]) == 1
        before = processes()
        for _ in range(2):
            assert float(sk.map_blocks(scale, x, dtype=float)[7, 7]) == 2
        until(lambda: processes() <= before, 15)
        assert not (left := processes() - before), f"{len(left)} processes are left"


def outlives_a_function_that_exits(first="pass"):
    Path("model.py").write_text(
        "import os\n"
        "is_ready = False\n"
        "def initialise(): global is_ready; is_ready = True\n"
        "def step(a): return a + 1 if is_ready else os._exit(0)\n"
    )
    code = f"""
        import model, threading
        {first}
        {"pass" if TRIGGER else "model.initialise()"}
        with sk.Mesh(2, imports=["model"], setup=model.initialise):
            try:
                print(float(sk.map_blocks(model.step, sk.ones(10), dtype=float).max()))
            except RuntimeError:
                print("refused")
    """
    said = last_line(python("job.py", code))
    assert said in ("2.0", "refused"), f"the script has ended, saying {said!r}"


@case("crash", seconds=60)
def audit_of_a_function_that_exits_ends_the_script():
    """K44. P20 and P112. Rare: a library that ends its process unless it has been set up, as
    Fortran does by STOP, in a script that passes `setup=` and does not call it.

    Expected: the workers' result, or an error. Got: the script ends with status 0, and says
    nothing.

    Cause: `difference` in shipping/checks/audit.py runs the function in the script's own process.
    """
    outlives_a_function_that_exits()


@case("crash", seconds=60)
def audit_of_a_function_that_exits_ends_a_script_that_has_threads():
    """The same, as in a notebook."""
    outlives_a_function_that_exits(
        "threading.Thread(target=threading.Event().wait, daemon=True).start()"
    )


@case("wrong")
def audit_checks_a_library_that_needs_a_scratch_file():
    """P112. The script makes a setting in a C library that `setup=` leaves out. The library needs a
    scratch file, and stops if it cannot have one, as Fortran does. The wrong result is returned.

    Cause: a trial in a sandboxed fork was refused the file and ended, so the audit was skipped.
    """
    import skerry as sk

    scratch = "FILE *f = tmpfile(); if (!f) exit(2); fclose(f);" * TRIGGER
    Path("model.c").write_text(
        "#include <stdio.h>\n#include <stdlib.h>\nstatic int s = 1;\nvoid tune() { s = 10; }\n"
        f"int scale() {{ {scratch} return s; }}"
    )
    subprocess.run(["cc", "-shared", "-fPIC", "model.c", "-o", "libmodel.so"], check=True)
    Path("model.py").write_text(
        f"import ctypes\ndef load(): return ctypes.CDLL({os.path.abspath('libmodel.so')!r})\n"
        "def step(block): return block * load().scale()\n"
    )
    sys.path.insert(0, os.getcwd())
    (model := importlib.import_module("model")).load().tune()
    with sk.Mesh(2, setup=model.load):
        try:
            got = sk.map_blocks(model.step, sk.ones(4), dtype=float).to_numpy()
        except RuntimeError as error:
            if "setup=" in str(error):
                return
            raise
    assert (got == 10).all(), got


if __name__ == "__main__":
    main()
