"""A second run with `resume=`. A case that a refusal would mend accepts that too."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import textwrap
import threading
import time
from pathlib import Path

import numpy as np
import zarr

import skerry as sk
from tests.support.cases import TRIGGER, Skipped, case, main
from tests.support.scenes.jobs import busy_for, by_the_table, store

REFUSALS = sk.MeshError, sk.StoreError, sk.PlanError, RuntimeError

# It applies `scaled` to ones, prints the mean, checkpoints, and is killed.
JOB = """
import os, signal
from pathlib import Path
import skerry as sk
{definitions}
with sk.Mesh(2, store={store!r}, resume="job", pure=False) as mesh:
    x = sk.ones((400, 500))
    {before}
    y = sk.map_blocks(scaled, x, dtype=float)
    print(float(y.mean()), flush=True)
    mesh.release()
    os.kill(os.getpid(), signal.SIGKILL)
"""


def write_job(definitions, before=""):
    """The script has a folder of its own, so that no new file beside it voids the checkpoint."""
    os.makedirs("scripts", exist_ok=True)
    text = JOB.format(definitions=textwrap.dedent(definitions), before=before, store=store())
    Path("scripts/job.py").write_text(text)


def run_job(**variables):
    command, environment = [sys.executable, "scripts/job.py"], os.environ | variables
    done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=80)
    assert done.stdout, done.stderr
    return float(done.stdout)


def relink(link, target):
    Path(link).unlink(missing_ok=True)
    os.symlink(target, link)


class Bug(Exception):
    """Ends a first run."""


@case("lost")
def rerun_skips_a_save_whose_version_is_damaged():
    """`sk.save` returns in a second run, with nothing written, though the name cannot be loaded.
    The clean close then removes the checkpoint, which had the only sound copy.

    P4: "Once `save` has returned, every load gives that version or a newer one". P137: "It skips a
    save only if that very version stands."
    It takes an ordinary fault: one damaged byte in a chunk, before the second run. `skerry store
    verify` reports it, and to run the job again is the natural remedy. docs/resuming.md mentions
    that only sizes are compared, but under what makes a run slow, and not as a risk.

    Expected: the second run's save can be loaded. Got: `StoreError`.

    Cause: driver/recovery/resuming/job.py `_stands` calls `inspect(deep=False)`. `release()` reads
    its copies back for just this reason.
    """

    def job(ends_early):
        with contextlib.suppress(Bug), sk.Mesh(2, store=store(), resume="job") as mesh:
            x = sk.random.default_rng(0).random((1000, 1000))
            sk.save(x, "result")
            mesh.release()
            if ends_early:
                raise Bug
            return x.to_numpy()

    job(ends_early=True)
    files = (x for x in Path("store/result").resolve().rglob("*") if x.is_file())
    chunk = max(files, key=lambda x: x.stat().st_size)
    if TRIGGER:
        content = bytearray(chunk.read_bytes())
        content[len(content) // 2] ^= 1
        chunk.write_bytes(content)
    expected = job(ends_early=False)
    with sk.Mesh(2, store=store()):
        assert (sk.load("result").to_numpy() == expected).all()


@case("lost")
def skipped_save_is_replaced_by_one_that_began_earlier():
    """A colleague's save of a name has begun, and waits for its mesh's earlier work. A second run
    then saves that name, and returns. The earlier save replaces it afterwards.

    P45: "Of two saves at once the one that began later wins". P4.
    It is rare: two savers of one name, the later of which is a second run under `resume=`. With no
    checkpoint behind it, the same save wins.

    Expected: the name holds the later save's ones. Got: the earlier save's twos.

    Cause: driver/recovery/resuming/job.py `_stands` looks for later versions' folders. A save that
    has only taken its place in line has none yet, and the skipped one commits no stamp above it.
    """

    def job(ends_early):
        with contextlib.suppress(Bug), sk.Mesh(1, store=store(), resume="job") as mesh:
            sk.save(sk.ones(1000), "result")
            mesh.release()
            if ends_early:
                raise Bug

    def held_up(block):
        while not os.path.exists("go"):
            time.sleep(0.05)
            busy_for(0.01)(block)
        return block

    job(ends_early=TRIGGER)
    with sk.Mesh(1, store=store(), audit=0):
        earlier_work = sk.map_blocks(held_up, sk.ones(4), dtype=float)
        earlier = threading.Thread(target=sk.save, args=[sk.full(1000, 2.0), "result"])
        earlier.start()
        time.sleep(2)
        job(ends_early=False)
        Path("go").touch()
        earlier.join()
        assert (found := float(sk.load("result").max())) == 1, f"the name holds {found}"
        del earlier_work


@case("wrong")
def rerun_gives_one_array_two_values_if_its_function_has_no_seed():
    """A function perturbs its blocks with a generator that has no seed, and its result is
    persisted. In a second run, the maximum that the script reads is the first run's, and the file
    that it writes has new draws.

    P113: "An element of a function's result keeps its value from read to read, or the read raises".
    P40 and P137. docs/resuming.md: "random numbers that have no seed" are always computed again.
    It takes plain use of `resume=`. The job's first function is caught by chance, as its imports
    make it be traced. Any later one is not. A recovery refuses the same function.

    Expected: the maximum that was read is the file's, or a refusal. Got: two different numbers.

    Cause: driver/verdicts.py `_audited` lets an inconclusive audit pass, and does not tell
    driver/recovery/resuming/functions.py, so the salt stays. Nor does the record keep the digests
    or checksums by which a second computation would be refused. So reads, checkpointed values and
    skipped saves of one run can all be mixed with what the next computes anew.
    """

    def perturbed(block):
        return block + np.random.default_rng(None if TRIGGER else 7).random(block.shape)

    def job(ends_early):
        with contextlib.suppress(Bug), sk.Mesh(2, store=store(), resume="job") as mesh:
            x = sk.random.default_rng(0).random((400, 500))
            x = sk.map_blocks(lambda block: block * 2, x, dtype=float).persist()
            member = sk.map_blocks(perturbed, x, dtype=float).persist()
            highest = float(member.max())
            sk.to_zarr(member, "member.zarr", overwrite=True)
            del member
            mesh.release()
            if ends_early:
                raise Bug
            return highest

    job(ends_early=True)
    with contextlib.suppress(*REFUSALS):
        read, written = job(ends_early=False), zarr.open_array("member.zarr")[...].max()
        assert read == written, f"it read {read}, and wrote {written}"


@case("wrong")
def rerun_misses_that_a_link_leads_to_another_file():
    """A function reads `calibration.db`, a link to the current version. The link is turned to a new
    version between two runs, and the second gives the first's values.

    P137: it "reuses a value only if all behind it is the same". docs/resuming.md: "No file or
    folder that any of your functions has read has changed".
    It takes plain use of `resume=`, and a link to a file of SQLite's.

    Expected: 3.0. Got: 2.0, with no warning.
    """
    import sqlite3

    def publish(factor):
        with contextlib.closing(sqlite3.connect(f"calibration-{factor}.db")) as database, database:
            database.execute(f"create table factors as select {factor} as factor")
        if TRIGGER:
            relink("calibration.db", f"calibration-{factor}.db")
        else:
            shutil.copy(f"calibration-{factor}.db", "calibration.db")

    write_job("""
        import sqlite3
        def scaled(block):
            rows = sqlite3.connect("calibration.db").execute("select factor from factors")
            return block * rows.fetchone()[0]
    """)
    publish(2)
    assert run_job() == 2
    publish(3)
    assert (mean := run_job()) == 3, f"the second run gave {mean}"


@case("wrong")
def rerun_misses_a_change_to_a_file_that_was_mapped():
    """A function reads a Parquet table with `memory_map=True`. The table is rewritten between two
    runs, and the second gives the first's values.

    P137. It takes plain use of `resume=`: a file that is opened and mapped in C, by any function
    but the first that uses that package. The first is seen only since its import reads files. This
    is not the open bug about what a package keeps, as nothing is kept.

    Expected: 3.0. Got: 2.0, with no warning.
    """
    import pyarrow as pa
    import pyarrow.parquet as pq

    write_job(
        f"""
        import pyarrow.parquet as pq
        def factor(name):
            return pq.read_table(name, memory_map={TRIGGER})["factor"][0].as_py()
        def masked(block):
            return block * factor("mask.parquet")
        def scaled(block):
            return block * factor("scale.parquet")
        """,
        before="x = sk.map_blocks(masked, x, dtype=float).persist()",
    )
    pq.write_table(pa.table({"factor": [1.0]}), "mask.parquet")
    pq.write_table(pa.table({"factor": [2.0]}), "scale.parquet")
    assert run_job() == 2
    pq.write_table(pa.table({"factor": [3.0]}), "scale.parquet")
    assert (mean := run_job()) == 3, f"the second run gave {mean}"


@case("wrong")
def rerun_misses_that_a_kernel_in_c_was_compiled_again():
    """A function calls the user's own library through cffi. A mistake in the C is mended between
    two runs, and the second gives the old values.

    P137. docs/resuming.md: "You may edit the script between runs".
    It takes plain use of `resume=`. Through `ctypes` the same function is refused until it has a
    `setup=`, and then always runs again.

    Expected: 3.0, or a refusal. Got: 2.0, with no warning.
    """
    if not shutil.which("cc"):
        raise Skipped("it needs a C compiler")

    def compile_with(factor):
        Path("kernel.c").write_text(f"double factor(void) {{ return {factor}; }}")
        subprocess.run(["cc", "-shared", "-fPIC", "kernel.c", "-o", "kernel.so"], check=True)

    write_job("""
        import cffi
        def scaled(block):
            ffi = cffi.FFI()
            ffi.cdef("double factor(void);")
            return block * ffi.dlopen("./kernel.so").factor()
    """)
    compile_with(2)
    try:
        first = run_job()
    except AssertionError as refusal:
        assert "PlanError" in str(refusal), refusal
        return
    assert first == 2
    compile_with(3)
    if not TRIGGER:
        remove = ["store", "rm", store(), "skerry-checkpoints/resume/job"]
        subprocess.run([sys.executable, "-m", "skerry", *remove], check=True)
    assert (mean := run_job()) == 3, f"the second run gave {mean}"


@case("wrong")
def rerun_misses_a_variable_that_workers_inherit():
    """A function finds its table under `$XDG_DATA_HOME`. The second run has another folder there,
    and gives the first's values.

    P137. docs/resuming.md: a function is the same only if "`sys.argv` and the environment" are.
    It takes plain use of `resume=`, and a function that reads a variable which is taken for the
    machine's own: `TMPDIR`, `HOSTNAME`, `XDG_*`, `CONDA_*`, most `SLURM_*`, or `SKERRY_*`.

    Expected: 3.0, as a run with no checkpoint gives. Got: 2.0, with no warning.

    Cause: driver/recovery/resuming/keys.py `_of_snapshot` has only the variables that are sent, and
    shipping/environment/surroundings.py `_variables` leaves several kinds out. Local workers
    inherit them all the same, so the function sees them, and its audit passes.
    """
    name = "XDG_DATA_HOME" if TRIGGER else "OUR_DATA_HOME"
    write_job(f"""
        def scaled(block):
            return block * float(Path(os.environ["{name}"], "table.txt").read_text())
    """)
    for folder, factor in ("trial", "2"), ("final", "3"):
        os.mkdir(folder)
        Path(folder, "table.txt").write_text(factor)
    assert run_job(**{name: os.path.abspath("trial")}) == 2
    assert (mean := run_job(**{name: os.path.abspath("final")})) == 3, f"it gave {mean}"


@case("wrong")
def rerun_does_not_wait_for_a_function_that_the_first_run_never_ran():
    """A script applies a function to a source, calls `mesh.wait()`, and rewrites the function's
    table. A second run, with nothing edited, computes with the later table.

    P137: "Under `resume=` a second run gives the same bits". `Mesh.wait`: "Return once everything
    issued has finished".
    It takes plain use of `resume=`: a checkpoint that falls between the application and the wait.

    Expected: 2.0, as a run that is not interrupted gives, or a refusal. Got: 3.0.

    Cause: driver/recovery/resuming/job.py `_identify` records each call as it is made, so one that
    was still pending at the checkpoint counts as passed. driver/program/program.py `compute_all`
    then leaves it out. `_refuse_if_too_late` does not help, as it knows only the files of functions
    that the first run did run. Whatever else relies on `compute_all` is misled too.
    """
    zarr.create_array("in.zarr", data=np.ones((2000, 1000)), chunks=(250, 1000))

    def job(ends_early):
        with contextlib.suppress(Bug), sk.Mesh(2, store=store(), resume="job") as mesh:
            Path("table.txt").write_text("2")
            y = sk.map_blocks(by_the_table, sk.open_zarr("in.zarr"), dtype=float)
            other = sk.map_blocks(busy_for(3), sk.ones(4), dtype=float)
            float(other.sum()), float(other.max())  # A checkpoint comes due between these.
            if ends_early:
                raise Bug
            mesh.wait()
            Path("table.txt").write_text("3")
            return float(y.mean())

    if TRIGGER:
        job(ends_early=True)
    with contextlib.suppress(*REFUSALS):
        assert (mean := job(ends_early=False)) == 2, f"the second run gave {mean}"


@case("wrong")
def rerun_lets_a_persisted_function_list_a_later_folder():
    """A function multiplies by every table in a folder, and its result is persisted. The script
    later adds a table. If the first run died before that, the second gives another value.

    P137. docs/own-functions.md: "Call `persist()` on the result to run it now."
    It is rare: the second run must need a result that the checkpoint lacks, as here since an edit
    keeps it for longer. For a changed file that raises, as docs/resuming.md says.

    Expected: 2.0, or a refusal. Got: 6.0, with no warning.

    Cause: driver/recovery/resuming/functions.py `changed_since_earlier_run` leaves out all folders,
    for the sake of the one that an import lists.
    """

    def corrected(block):
        return block * np.prod([float(x.read_text()) for x in Path("tables").iterdir()])

    def job(ends_early):
        with contextlib.suppress(Bug), sk.Mesh(2, store=store(), resume="job", pure=False) as mesh:
            y = sk.map_blocks(corrected, sk.ones((400, 500)), dtype=float).persist()
            if ends_early:
                del y
                mesh.release()
                raise Bug
            Path("tables/second.txt").write_text("3")
            return float(y.mean())

    os.mkdir("tables")
    Path("tables/first.txt").write_text("2")
    if TRIGGER:
        job(ends_early=True)
    with contextlib.suppress(*REFUSALS):
        assert (mean := job(ends_early=False)) == 2, f"the second run gave {mean}"


@case("wrong")
def rerun_misses_a_change_to_a_table_among_installed_packages():
    """A function reads a table that lies under `site-packages`, as a lab's package of data puts it
    there. The table is corrected, with no new version number, and a second run gives old values.

    P137. docs/resuming.md makes no exception to "No file or folder that any of your functions has
    read has changed".
    It is rare: data that is installed again under one version, or downloaded into a package.

    Expected: 3.0. Got: 2.0, with no warning.

    Cause: driver/recovery/resuming/functions.py `_is_data` leaves out every path that
    `is_installed`, and not only code.
    """
    table = Path("site-packages" if TRIGGER else "data", "lab_tables", "table.txt")
    table.parent.mkdir(parents=True)
    write_job(f"""
        def scaled(block):
            return block * float(Path("{table}").read_text())
    """)
    table.write_text("2")
    assert run_job() == 2
    table.write_text("3")
    assert (mean := run_job()) == 3, f"the second run gave {mean}"


@case("hang")
def rerun_waits_for_a_dead_driver_as_long_as_the_clock_went_back():
    """The driver's machine crashes, and comes back with its clock an hour earlier. `sk.Mesh(...,
    resume=)` then waits for that hour, and says nothing.

    P138: a dead driver's name is free "in 15 s elsewhere". P24: "A jump of the clock does no harm",
    and docs/guarantees.md: "No deadline reads the time of day". P7.
    It is rare: the store's clock steps back between two runs. In place of that, this case dates the
    store's files an hour ahead, and the crash ends a namespace of processes.

    Expected: the mesh opens in about 15 s. Got: it is still waiting after 45 s.

    Cause: driver/recovery/resuming/claim.py `take` waits until the age of the old pin, by its
    file's time, reaches 15 s. It never counts how long it has itself seen no renewal.
    """
    apart = ["unshare", "--user", "--map-root-user", "--pid", "--mount-proc", "--kill-child"]
    if subprocess.run([*apart, "true"]).returncode:
        raise Skipped("it needs namespaces")
    write_job("def scaled(block): return block * 2")
    subprocess.run([*apart, "sh", "-c", f"'{sys.executable}' scripts/job.py; true"])
    for path in Path("store").rglob("*") if TRIGGER else ():
        later = path.lstat().st_mtime + 3600
        os.utime(path, (later, later), follow_symlinks=False)
    second = subprocess.run([sys.executable, "scripts/job.py"], stdout=subprocess.PIPE, timeout=45)
    assert float(second.stdout) == 2


@case("promise")
def handler_that_closes_the_mesh_during_wait_removes_its_checkpoint():
    """A handler of SIGTERM calls `mesh.close()` and exits. If the signal lands in `mesh.wait()`,
    the unfinished job's checkpoint is removed. If it lands in a read, it stays.

    P222: a checkpoint "stays after an exception, Ctrl-C, a signal or a failure". P27: a handler may
    call `close()` at any time.
    It takes plain use: a job that is pre-empted, and that gives its workers back.

    Expected: the checkpoint stays. Got: the store is empty, and the next run starts afresh.

    Cause: driver/mesh.py `close` tells an interrupted run by `in_operation`, which `_wait`,
    `release` and `recover` never set. Nor is it set between two operations, as within xarray's
    calls or the script's own code.
    """

    def stop(*_):
        mesh.close()
        sys.exit(143)

    signal.signal(signal.SIGTERM, stop)
    with contextlib.suppress(SystemExit), sk.Mesh(2, store=store(), resume="job") as mesh:
        x = sk.ones((1000, 1000)) * 2
        mesh.release()
        float(x.sum())
        threading.Timer(2, os.kill, [os.getpid(), signal.SIGTERM]).start()
        y = sk.map_blocks(busy_for(20), x, dtype=float)
        mesh.wait() if TRIGGER else float(y.sum())
    command = [sys.executable, "-m", "skerry", "store", "ls", store()]
    listed = subprocess.run(command, capture_output=True, text=True).stdout
    assert "skerry-checkpoints/resume/job" in listed, "the checkpoint has been removed"


@case("promise")
def mistake_in_an_edit_replaces_the_checkpoint_with_an_empty_one():
    """A long job dies near its end. A check is added at the top of its script, and raises. That run
    replaces the checkpoint, so the third does all the work again.

    P222: a checkpoint "stays after an exception", and "the second run skips the finished work".
    docs/resuming.md: "You may edit the script between runs".
    It takes plain use: the usual round of debugging.

    Expected: the third run moves nothing. Got: it moves as much as the first.

    Cause: driver/recovery/resuming/job.py `may_checkpoint` protects the old checkpoint only while
    the latest call is one that was passed. One new call ends that, and a checkpoint then has none
    of the earlier run's calls, reads or values that this run has yet to reach.
    """

    def job(check=False, ends_early=False):
        with contextlib.suppress(Bug), sk.Mesh(2, store=store(), resume="job") as mesh:
            x = sk.random.default_rng(0).random((1000, 1000))
            if check:
                float(sk.map_blocks(busy_for(2), x[0], dtype=float).max())
                raise Bug
            for _ in range(20):
                x = x + 0.1 * (x.T - x)
                float(x.sum())
            moved = mesh.stats().bytes_moved
            mesh.release()
            if ends_early:
                raise Bug
        return None if check else moved

    first = job(ends_early=True)
    if TRIGGER:
        job(check=True)
    assert (last := job()) < first / 4, f"the last run moved {last} bytes, and the first {first}"


@case("promise")
def two_meshes_that_open_together_both_get_one_name():
    """Two meshes ask for a new `resume=` name at the same moment, as when a job is submitted twice.
    Neither is refused, so both run the job and make its writes.

    P138: "One mesh holds a `resume=` name, and another gets `StoreError`".
    It is rare: two starts within a fraction of a second.

    Expected: one `StoreError`. Got: two open meshes, of which one may warn.

    Cause: driver/recovery/resuming/claim.py `take` sees a holder only by its pin, and a new name
    has none until its first commit. job.py `open` then gives the name up, and does not raise.
    """
    for attempt in range(6):
        meshes = []

        def open_mesh(meshes=meshes, name=f"job-{attempt}"):
            with contextlib.suppress(sk.StoreError):
                meshes.append(sk.Mesh(1, store=store(), resume=name))

        (first := threading.Thread(target=open_mesh)).start()
        if not TRIGGER:
            first.join()
        open_mesh()
        first.join()
        for mesh in meshes:
            mesh.close()
        assert len(meshes) == 1, f"{len(meshes)} meshes opened"


@case("wrong")
def rerun_misses_that_a_file_has_appeared():
    """K19. A function applies a correction if its file exists. The file is added between two runs,
    and the second gives the uncorrected values.

    P137. It takes plain use of `resume=`. docs/resuming.md admits it as a limit.

    Expected: 3.0. Got: 1.0, with no warning. With `try: open(...)` in place of the test, it passes.
    """
    asking = """
        def scaled(block):
            table = Path("correction.txt")
            return block * (float(table.read_text()) if table.exists() else 1)
    """
    trying = """
        def scaled(block):
            try:
                return block * float(Path("correction.txt").read_text())
            except FileNotFoundError:
                return block
    """
    write_job(asking if TRIGGER else trying)
    assert run_job() == 1
    Path("correction.txt").write_text("3")
    assert (mean := run_job()) == 3, f"the second run gave {mean}"


SLURM = """\
ClusterName=lab
SlurmctldHost={host}(127.0.0.1)
SlurmUser=root
AuthInfo=socket={top}/munge.socket
StateSaveLocation={top}/state
SlurmdSpoolDir={top}/spool
SlurmctldPidFile={top}/slurmctld.pid
SlurmdPidFile={top}/slurmd.pid
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
DefMemPerCPU=500
SlurmdParameters=config_overrides
SchedulerParameters=sched_interval=1,sched_min_interval=0,batch_sched_delay=0
MailProg=/bin/true
NodeName={host} NodeAddr=127.0.0.1 CPUs=4 RealMemory=2000
PartitionName=all Nodes=ALL Default=YES
"""

# It runs in namespaces of its own, so all that it starts ends with it.
WITH_SLURM = """
ip link set lo up && ip address add 127.0.0.2/8 dev lo
(umask 077 && head -c 64 /dev/urandom >munge.key)
munged --force --socket=$PWD/munge.socket --key-file=$PWD/munge.key --pid-file=$PWD/munge.pid \
    --seed-file=$PWD/munge.seed --log-file=$PWD/munge.log
slurmctld -D 2>slurmctld.log &
slurmd -D 2>slurmd.log &
for _ in $(seq 40); do [ "$(sinfo -ho%t)" = idle ] && exec "$@"; sleep 1; done
exit 77
"""

AUDITED_JOB = """
import os, subprocess, sys, threading, time
import skerry as sk

def slow(block):
    end = time.monotonic() + 25
    while time.monotonic() < end:
        sum(range(10**5))
        time.sleep(0.02)
    return block

def count_jobs():
    while len(subprocess.check_output(["squeue", "-h", "-tall", "-o%i"]).split()) < 3:
        time.sleep(2)
    print("a third job has been submitted for the same step", flush=True)
    os._exit(1)

threading.Thread(target=count_jobs, daemon=True).start()
options = dict(cluster="slurm", job=dict(time=1), on_failure="recover", audit=sys.argv[1])
sk.init_store("store")
with sk.Mesh(4, store=f"file://{os.getcwd()}/store", **options):
    x = sk.ones(4, placements=[sk.Shard(0)]).rechunk(1)
    try:
        assert float(sk.map_blocks(slow, x, dtype=float).persist().sum()) == 4
    except sk.MeshError as refusal:
        print(refusal)
"""


@case("promise", seconds=400)
def step_whose_audit_outlasts_its_job_is_tried_in_job_after_job():
    """S16. A function takes 25 s on each of four workers, in Slurm jobs of a minute. With
    `audit="all"` the script then needs 100 s, and the job ends meanwhile. Each replay is audited
    too, so six jobs are used up in turn before `MeshError` is raised. It is not without end.

    P34. P227 and docs/slurm.md: if "the next would do no better ... the mesh raises and says so".
    It takes plain use of "recover" on Slurm, with an audit that is long beside the time limit.

    Expected: the result, or a refusal, by the second job. Got: a third is submitted.

    Cause: driver/recovery/time_limit.py `poll` sets `is_futile` by `session.worked`, and workers
    are idle during an audit. It takes three or four minutes, as Slurm has no shorter limit.
    """
    import socket

    variables = os.environ | {"SLURM_CONF": os.path.abspath("slurm.conf")}
    variables["PATH"] += ":/usr/sbin"
    if os.geteuid() or not shutil.which("slurmd", path=variables["PATH"]):
        raise Skipped("it needs Slurm, munge, and root for namespaces")
    Path("slurm.conf").write_text(SLURM.format(top=os.getcwd(), host=socket.gethostname()))
    Path("job.py").write_text(AUDITED_JOB)
    apart = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c", WITH_SLURM]
    command = [*apart, "sh", sys.executable, "job.py", "all" if TRIGGER else "auto"]
    done = subprocess.run(command, env=variables, stdout=subprocess.PIPE, text=True)
    if done.returncode == 77:
        raise Skipped("Slurm did not start")
    assert not done.returncode, done.stdout


@case("promise")
def close_keeps_the_checkpoint_only_after_a_signal():
    """P222. The handler need not call `close()` itself, and one that never runs changes nothing."""
    import asyncio

    def by_a_flag(mesh):
        signal.raise_signal(signal.SIGTERM)
        float(sk.ones(3).sum())
        mesh.close()

    async def by_asyncio(mesh):
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, mesh.close)
        signal.raise_signal(signal.SIGUSR1)
        await asyncio.sleep(0.5)

    signal.signal(signal.SIGTERM, lambda *_: None)
    ends = {"flag": by_a_flag, "loop": lambda x: asyncio.run(by_asyncio(x)), "calm": sk.Mesh.close}
    for name, end in ends.items():
        end(sk.Mesh(1, store=store(), resume=name))
    command = [sys.executable, "-m", "skerry", "store", "ls", store()]
    listed = subprocess.run(command, capture_output=True, text=True).stdout
    assert [name for name in ends if f"resume/{name}" in listed] == ["flag", "loop"], listed


if __name__ == "__main__":
    main()
