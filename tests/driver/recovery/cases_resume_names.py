"""Who holds a `resume=` name, under faults."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

from tests.support.cases import TRIGGER, case, main
from tests.support.probes import go_among_probes
from tests.support.scenes.drivers import (
    STORE,
    elsewhere,
    script,
    wait_for,
)
from tests.support.stores import begun


def set_clock_back(folder, seconds):
    """All that a disk shows of it: the files that it had by then are dated so much later."""
    for path in Path(folder).rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            os.utime(path, (path.lstat().st_mtime + seconds,) * 2, follow_symlinks=False)


_LOST_WITH_ITS_MACHINE = """
    import contextlib, psutil

    mesh = sk.Mesh(2, machines=2, store=sys.argv[1], resume="job")
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error):
            process.kill()
    os._exit(0)
"""


@case("lost")
def a_save_that_resume_skips_is_replaced_by_one_that_began_earlier():
    """P45, P4, P137. Rare: the second run of a `resume=` job skips a save, while another script's
    save of that name, which began earlier, is still waiting behind its own earlier work.

    Expected: the later save wins, as it does without `resume=`. Got: it returns, and the earlier
    one then replaces it, with no error in either script.

    Cause: `Job._stands` (driver/recovery/resuming/job.py) looks for rivals only among the versions'
    folders. A waiting save has no folder yet, only a `Place`, which is the entry's `reserved`
    stamp. The skipped save keeps the last run's stamp, which is below that. Any way of waiting will
    do.
    """
    import skerry as sk

    job = """
        sk.init_store("store")
        mesh = sk.Mesh(2, machines=2, store="store", resume=sys.argv[1] or None)
        sk.save(sk.full(100, 2), "result")
        mesh.release()  # It makes a checkpoint, which stays since the mesh is left open.
    """
    earlier = """
        def slowly(block):
            while os.getpid() != driver and not os.path.exists("go"):
                sum(range(1000))
            return block

        driver = os.getpid()
        with sk.Mesh(2, machines=2, store="store"):
            diagnostic = sk.map_blocks(slowly, sk.zeros(4), dtype="float64")
            say("saving")
            sk.save(sk.full(100, 1), "result")
    """
    with script(job, "job") as first_run:
        assert first_run.wait() == 0
    with script(earlier) as waiting:
        wait_for("saving")
        time.sleep(3)
        with script(job, "job" if TRIGGER else "") as second_run:
            assert second_run.wait() == 0
        Path("go").touch()
        waiting.wait()
    with sk.Mesh(2, machines=2, store=begun("store")):
        assert int(sk.load("result")[0]) == 2, "the save that began first has won"


@case("hang", seconds=150)
def a_resumed_job_waits_for_as_long_as_one_disks_clock_was_set_back():
    """P24, P138, P7. Rare: a `resume=` job is lost with its machine, and the clock of one voting
    disk's machine is then set back, as when it comes up after the same power cut with a wrong
    clock.

    Expected: the name is free 15 s later. Got: `sk.Mesh` waits for the whole length of the jump,
    here an hour, with its workers started, and logs nothing.

    Cause: `Claim._others` (driver/recovery/resuming/claim.py) takes a pin's least age on any disk,
    by its file's date, and a negative one is under 15 s. `Claim.take` loops on that with no limit
    of its own, though it has itself watched the pin go unrenewed. The ages of leases are read in
    the same way.
    """
    subprocess.run([*STORE, "init", "./store", "--machines=3"], check=True)
    elsewhere(_LOST_WITH_ITS_MACHINE, "store")
    if TRIGGER:
        set_clock_back("store/machine-2", 3600)
    with script('sk.Mesh(2, machines=2, store="store", resume="job").close()') as second_run:
        with contextlib.suppress(subprocess.TimeoutExpired):
            second_run.wait(60)
        assert second_run.poll() is not None, "the mesh has neither opened nor raised in 60 s"


@case("promise", seconds=300)
def two_scripts_that_start_together_both_hold_one_resume_name():
    """P138. Plain use: a job that has a checkpoint is started twice at once, as by a requeue and a
    resubmission.

    Expected: one of them gets `StoreError`. Got: both meshes open, with no warning, and both run.

    Cause: `Claim.take` (driver/recovery/resuming/claim.py) looks for others' pins, and `Job.open`
    makes its own only later, and never looks again. So both find the name free. Two that have
    waited out a dead holder's 15 s are released together, and meet the same race.
    """
    job = """
        sk.Mesh(1).close()  # so that both have imported all that they need
        say(f"ready-{sys.argv[1]}")
        wait_for(f"go-{sys.argv[1]}")
        try:
            sk.init_store("store")
            mesh = sk.Mesh(1, store=f"file://{os.getcwd()}/store", resume="job")
        except sk.StoreError:
            print("refused", flush=True)
        else:
            print("open", flush=True)
            time.sleep(300)
    """
    Path("go-first").touch()
    with script(job, "first") as first:
        assert first.stdout.readline() == "open\n"
    for turn in range(12 if TRIGGER else 1):
        names = [f"{turn}-{k}" for k in range(5)]
        with contextlib.ExitStack() as stack:
            scripts = [stack.enter_context(script(job, name)) for name in names]
            for name in names:
                wait_for(f"ready-{name}")
            for name in names:
                Path(f"go-{name}").touch()
                time.sleep(0 if TRIGGER else 8)
            said = [process.stdout.readline() for process in scripts]
            assert said.count("open\n") < 2, "two open meshes hold the name"


@case("promise")
def a_driver_that_lost_its_resume_name_removes_its_heirs_checkpoint():
    """P138, P222. An ordinary fault: a script is suspended, and the job is started again. The first
    wakes and finishes before the second has made a checkpoint of its own.

    Expected: the heir keeps the name and its checkpoint. Got: the checkpoint is removed, so the
    heir would start from nothing if it died, and a third mesh is given the name while the heir is
    open.

    Cause: an heir that finds a checkpoint only reserves a stamp (`Job.open`), and `Claim.is_lost`
    looks at the committed version alone. So the old driver commits over the inherited checkpoint.
    Then `Claim._remove` seeks others' pins only on that new version, finds none, and removes the
    name.
    """
    job = """
        sk.init_store("store")
        with sk.Mesh(1, store=f"file://{os.getcwd()}/store", resume="job") as mesh:
            if sys.argv[1] == "old":
                x = sk.arange(1000) * 2
                mesh.release()  # It makes a checkpoint at once.
            say(f"open-{sys.argv[1]}")
            wait_for(f"go-{sys.argv[1]}")
            if sys.argv[1] == "old":
                x = x + 1
                mesh.release()
    """
    with script(job, "old") as old:
        wait_for("open-old")
        old.send_signal(signal.SIGSTOP)
        with script(job, "heir"):
            wait_for("open-heir")
            if TRIGGER:
                Path("go-old").touch()
                old.send_signal(signal.SIGCONT)
                assert old.wait() == 0
            listed = subprocess.run([*STORE, "ls", "store"], capture_output=True, text=True).stdout
            Path("go-third").touch()
            with script(job, "third") as third:
                third.wait()
            assert not os.path.exists("open-third"), "a third mesh got the name of one that is open"
            assert any("old version" not in x for x in listed.splitlines()), (
                "the checkpoint is gone"
            )


@case("promise", seconds=240)
def the_checkpoints_of_resume_leave_a_job_with_no_successors():
    """P130. An ordinary fault: one worker dies in a job that has both `resume=` and "recover", as a
    long job would, and that has worked for half a minute.

    Expected: a replacement repeats that machine's work since the last checkpoint, and the others
    keep their arrays, as they do without `resume=`. Got: all restart, for none of the five listed
    reasons, and none is logged. The bits are right.

    Cause: `_in_store` (driver/recovery/resuming/job.py) gives a plain `Source`, and `saving.reread`
    knows only `_Stored`. So `Baselines._fits` fails, and no checkpoint of such a job begins an
    epoch. Each still counts as secured, so `Successions._obstacle` soon finds the epoch too
    long. The logs are kept for nothing meanwhile, and are never begun afresh.
    """
    import skerry as sk

    def work(x, seconds, is_done=bool):
        end = time.monotonic() + seconds
        while time.monotonic() < end and not is_done():
            for _ in range(4):
                x = sk.sin(x) + sk.roll(x, 1, axis=0) / 4
            float(x.sum())
        return x

    def checkpoints():
        return set(Path("store").glob("machine-0/manifests/*"))

    options = {"machines": 2, "store": begun("store"), "on_failure": "recover"}
    with sk.Mesh(2, resume="job" if TRIGGER else None, **options) as mesh:
        x = work(sk.random.default_rng(0).random((3200, 3200)), 35)  # too large for the driver
        if before := checkpoints():  # The worker dies a few seconds after the next one.
            x = work(x, 100, lambda: checkpoints() - before)
        x = work(x, 3)
        os.kill(mesh.workers[1].pid, signal.SIGKILL)
        float((x + 1).sum())
        assert not mesh.recovery_counts["restarts"], dict(mesh.recovery_counts)


@case("promise")
def a_signal_whose_handler_closes_the_mesh_removes_the_resume_checkpoint():
    """P222, P27. Plain use: a job is pre-empted, and its handler of SIGTERM calls `mesh.close()`,
    as recovery.md allows, and exits.

    Expected: the checkpoint stays after a signal, as it does if the script was waiting in
    `float(...)`. Got: if it was waiting in `mesh.wait()`, the checkpoint is removed, and the next
    run starts from nothing.

    Cause: `Mesh.close` (driver/mesh.py) takes the job for finished unless `in_operation` is set,
    and `wait`, `stats`, `release` and `recover` do not set it. Nor is it set between two calls.
    """
    job = """
        import signal

        def slowly(block):
            while os.getpid() != driver:
                say("working")
            return block

        def leave(*_):
            mesh.close()
            sys.exit(1)

        driver = os.getpid()
        signal.signal(signal.SIGTERM, leave)
        sk.init_store("store")
        with sk.Mesh(1, store=f"file://{os.getcwd()}/store", resume="job") as mesh:
            x = sk.arange(1000) * 2
            mesh.release()  # It makes a checkpoint at once.
            x = sk.map_blocks(slowly, x, dtype=x.dtype)
            mesh.wait() if sys.argv[1] else float(x.sum())
    """
    go_among_probes()
    with script(job, "wait" * TRIGGER) as process:
        wait_for("working")
        time.sleep(1)
        process.terminate()
        process.wait()
    listed = subprocess.run([*STORE, "ls", "store"], capture_output=True, text=True).stdout
    assert "resume/job" in listed, "the checkpoint has been removed"


if __name__ == "__main__":
    main()
