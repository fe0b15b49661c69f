"""Meshes on a real Slurm, as ordinary users. Starting one is costly, so each test is a story."""

import re
import signal
import sys
import time
from pathlib import Path

import psutil
import pytest

import skerry as sk
from skerry.cluster.remote.protocol import Request
from skerry.cluster.remote.slurm import commands, script
from skerry.units import GiB
from tests.support.faults import PROMISE, signal_all
from tests.support.lab import ALICE, BOB, LOGIN, run_in_lab
from tests.support.processes import name_of, wait_for_end
from tests.support.slurm import Notebook, Slurm, until

PROGRAM = """
import hashlib, subprocess
def program():
    x = sk.reshape(sk.arange(300.0 * 201), (300, 201)) / 9999
    return sk.exp(sk.sin(x)) @ x.T
def bits(x):
    return hashlib.sha256(x.to_numpy()).hexdigest()
def machines():
    print(*(worker.machine for worker in mesh.workers))
with sk.Mesh((2, 2), shard_above=0):
    want = bits(program())
"""
UNWARNED = """
import itertools, os, skerry as sk
sk.init_store("saves")
with sk.Mesh((2, 2), cluster="slurm", store="saves", on_failure="recover") as mesh:
    try:
        x = sk.load("state")
    except FileNotFoundError:
        x = sk.zeros((1000, 1000))
    first, other = int(x.max()), sk.arange(1e6).cumsum()
    print("from step", first)
    mesh.release()
    for step in range(first, first + 3 if first else 10**6):
        sk.save(x := x + 1, "state")
        print("saved", step + 1)
    print(bool((sk.load("state") == step + 1).all()))
"""
CHECK = "print(bits(x) == want)"


def notebook(slurm, options="", user=ALICE):
    """It has a mesh of four workers, an array `x` on it, and the bits that a local mesh gave."""
    own = Notebook(slurm, user)
    assert not own(PROGRAM)
    own(f"mesh = sk.Mesh((2, 2), cluster='slurm', shard_above=0, {options}); x = program()")
    assert own(CHECK) == "True"
    return own


def failure(own):
    began = time.monotonic()
    said = own("while True: bits(program())")
    assert said.startswith("MeshError") and time.monotonic() - began < PROMISE
    return said


def two_people_share_the_nodes():
    slurm = Slurm()
    alice, bob = notebook(slurm, "job={'time': 5, 'job_name': 'hers'}"), Notebook(slurm, BOB)
    assert slurm.ask("squeue", "-h", "-o%u %j %l %C") == "alice hers 5:00 4"
    assert {process.uids().real for process in slurm.processes()} == {ALICE}
    assert alice("print('ray' in sys.modules)") == "False"

    said = bob("sk.Mesh(4, cluster='slurm', queue_timeout=3)")
    assert re.search(r"MeshError: gave up .* job \d+ is pending \(Resources\)", said)
    until(lambda: len(slurm.jobs()) == 1)
    bob.begin("mesh = sk.Mesh(4, cluster='slurm'); print(int(sk.arange(5).sum()))")
    while " are busy" not in (line := bob.line()):  # Slurm may not have given its reason yet.
        assert line.startswith("waiting for a mesh of 4 workers on Slurm"), line
    assert re.match("waiting for a mesh of 4 workers on Slurm: .* are busy", line)
    alice("mesh.close()")
    assert bob.finish().endswith("10")
    until(lambda: [job[1] for job in slurm.jobs("COMPLETED")] == ["alice"])
    bob("mesh.close()")

    # Neither takes a whole node, and one's runaway spares the other.
    for own in alice, bob:
        own("mesh = sk.Mesh(1, cluster='slurm', job={'nodelist': 'n1'}); x = sk.arange(1000)")
    assert len(slurm.jobs("RUNNING")) == 2
    said = bob(
        "def hoard(_, shard):\n"
        "    kept = [np.ones(2**20) for _ in range(150)]\n"
        "    time.sleep(20)\n"
        "split = (sk.Shard(0),)\n"
        "sk.local_map(hoard, sk.zeros(4, placements=split), placements=split).to_numpy()"
    )
    assert "its share of that machine is 425.0 MiB" in said
    assert alice("print(int(x.sum()))") == "499500"
    bob("mesh.close()")  # a failed mesh, too, ends its job
    alice("mesh.close()")

    alice("mesh = sk.Mesh(1, cluster='slurm', memory_limit='1400 MiB'); mesh.close()")
    assert slurm.ask("squeue", "-h", "--states=all", "--sort=-i", "-o%m").split()[0] == "1948M"
    for job, words in ({"partition": "none"}, "partition"), ({"time": 61}, "time limit"):
        said = alice(f"sk.Mesh(1, cluster='slurm', job={job}, on_failure='recover')")
        assert re.match(f"(?s)MeshError: .* Slurm rejected the job:.*{words}", said)
    assert "--no-such" in alice("sk.Mesh(1, cluster='slurm', job={'no_such': 1})")
    slurm.wait_until_idle()


def a_job_ends_with_its_driver():
    slurm = Slurm()
    running, waiting = notebook(slurm), Notebook(slurm, BOB)
    running("if not os.fork(): time.sleep(200); os._exit(0)")
    waiting.begin("sk.Mesh(6, cluster='slurm')")
    until(lambda: slurm.jobs("PENDING"))
    waiting.process.send_signal(signal.SIGINT)
    assert "KeyboardInterrupt" in waiting.finish()
    until(lambda: not slurm.jobs("PENDING"))
    waiting.begin("sk.Mesh(6, cluster='slurm')")
    until(lambda: slurm.jobs("PENDING"))
    waiting.process.kill()
    until(lambda: not slurm.jobs("PENDING"))
    running.process.kill()
    slurm.wait_until_idle()

    # A notebook server may kill every process below the kernel, and so srun with it.
    kernel = psutil.Process(notebook(slurm).process.pid)
    everything = [kernel, *kernel.children(recursive=True)]
    signal_all(everything, signal.SIGSTOP)
    signal_all(everything, signal.SIGKILL)
    slurm.wait_until_idle()


def a_spare_takes_over(lost):
    slurm = Slurm()
    own = notebook(slurm, "spares=1, deadline=2")
    assert own("machines()") == "n1 n1 n2 n2"
    (job,) = slurm.jobs()
    slurm.controller.kill()
    time.sleep(3)  # past the deadline
    assert own("print(bits(program()) == want, mesh.recoveries)") == "True 0"

    number = int(lost[1])
    slurm.lab.tap = lambda packet: b"\x45" + bytes(19) if number in packet[15:20:4] else packet
    assert f"machine {lost}" in failure(own)
    own("mesh.recover()")  # which needs no controller
    positions = "n1 n1 n2 n2".replace(lost, "n3")
    assert own("machines()") == positions and own(CHECK) == "True"

    slurm.start_controller()
    until(slurm.jobs)
    slurm.ask("scontrol", "update", f"nodename={lost}", "state=down", "reason=lost")
    time.sleep(3)
    assert own("print(bits(program()) == want, mesh.recoveries)") == "True 1"
    signal_all(slurm.processes("n3"), signal.SIGKILL)  # with no spare left, one node does it all
    assert "machine n3" in failure(own)
    own("mesh.recover()")
    assert own(CHECK) == "True" and slurm.jobs() == [job]
    own("mesh.close()")
    until(lambda: not slurm.jobs("RUNNING"))


def a_node_is_paused_before_the_job_starts():
    slurm = Slurm()
    own = Notebook(slurm)
    slurm.daemons["n1"].send_signal(signal.SIGSTOP)  # Slurm will not notice for minutes
    began = time.monotonic()
    own.begin("mesh = sk.Mesh(2, cluster='slurm', on_failure='recover', job={'nodes': 2})")
    # On a busy machine, the job may be in the queue for long enough that this is said first.
    said = next(line for line in iter(own.line, None) if not line.startswith("waiting for a mesh"))
    assert re.match("skerry: trying again, .* machine n1", said)
    assert time.monotonic() - began < PROMISE
    own.finish()
    assert own("print(*(worker.machine for worker in mesh.workers))") == "n2 n3"


def slurm_ends_the_job():
    slurm = Slurm()
    own = notebook(slurm)

    def comes_back_after(words):
        (job,) = (job[0] for job in slurm.jobs("RUNNING") if job[1] == "alice")
        slurm.ask(*words.format(job).split())
        until(lambda: job not in [job[0] for job in slurm.jobs("RUNNING")])
        said = failure(own)
        own("mesh.recover()")
        assert own(CHECK) == "True"
        return said.replace(job, "N", 1)

    assert "Slurm job N was pre-empted" in comes_back_after("srun -p urgent -n 6 true")
    assert "Slurm job N was cancelled" in comes_back_after("scancel {}")
    assert "Slurm job N ran out of time" in comes_back_after("scontrol update job={} endtime=now+1")


def the_shell_of_a_pilot_is_the_last_to_be_ended():
    """Slurm signals a job's processes one by one, and a shell remarks on its child's end."""
    slurm = Slurm()
    own = notebook(slurm)
    own.begin("say = lambda _: os.write(2, b'Terminated\\n')")
    own.begin("_ = int(sk.local_map(say, placements=[sk.Replicate()] * 2))")
    said = [own.finish(), own.finish()]
    until(lambda: said.append(own("pass")) or "".join(said).count("Terminated") == 4)
    (passer, *_) = (x for x in slurm.processes() if name_of(x) == "cat")
    pipeline = passer.parent().parent().children()
    for process in sorted(pipeline, key=lambda x: x != passer.parent()):
        process.terminate()
    wait_for_end(pipeline, PROMISE)
    time.sleep(1)  # for its remark to arrive
    failure(own)


def an_idle_mesh_gives_its_nodes_back():
    slurm = Slurm()
    own = notebook(slurm, "store=sk.init_store('saves') or 'saves', lease=2, deadline=2")
    slurm.wait_until_idle()
    assert own(CHECK).endswith("True")
    own.process.send_signal(signal.SIGSTOP)  # now it cannot checkpoint
    slurm.wait_until_idle()
    own.process.send_signal(signal.SIGCONT)
    assert own(CHECK).endswith("True") and own("print(mesh.recoveries)") == "0"
    assert [job[2] for job in slurm.jobs("all")][:2] == ["COMPLETED"] * 2


BATCH = f"""import skerry as sk
{PROGRAM}
for more in {{"workers_per_core": 2}}, {{"job": {{"job-name": "other"}}}}, {{}}:
    with sk.Mesh((2, 2), cluster="slurm", shard_above=0, **more) as mesh:
        machines()
        print(bits(program()) == want, *sorted(subprocess.getoutput("squeue -h -o%j").split()))
"""


def a_batch_script_uses_its_own_nodes():
    slurm = Slurm()
    Path(f"{ALICE}/job.py").write_text(BATCH)
    sbatch = (
        f"sbatch --wait --nodes=2 --job-name=batch --output=log --wrap '{sys.executable} job.py'"
    )
    Notebook(slurm)(f"os.system({sbatch!r})")
    print(said := Path(f"{ALICE}/log").read_text())
    assert "n1 n1 n2 n2\nTrue batch\n" in said
    assert "True batch other\n" in said  # this one did not fit, and had options for a job
    assert re.search("MeshError: .* needs 4 cores .* which has 2 cores on 2 nodes", said)
    slurm.wait_until_idle()


def submitit_runs_the_driver():
    """Its job has a step of its own, by `srun`, which already holds every core."""
    slurm = Slurm()
    own = Notebook(slurm)
    own(PROGRAM)
    own(
        "def driver():\n"
        "    with sk.Mesh((1, 2), cluster='slurm', shard_above=0) as mesh:\n"
        "        return bits(program()), subprocess.getoutput('squeue -h -o%j')\n"
        "with sk.Mesh((1, 2), shard_above=0):\n"
        "    want = bits(program())\n"
        "import submitit\n"
        "executor = submitit.SlurmExecutor('logs')\n"
        "executor.update_parameters(time=5, cpus_per_task=2, mem='1G', job_name='hers')\n"
    )
    assert own("print(executor.submit(driver).result() == (want, 'hers'))").endswith("True")
    slurm.wait_until_idle()


def the_workers_are_in_a_container():
    """Charliecloud's, whose image has the system's programs, Python and Skerry, and no home."""
    slurm, image = Slurm(), Path("image").absolute()
    shown = {"/usr", "/etc", sys.base_prefix, sys.prefix, str(Path(sk.__file__).parents[1])}
    for folder in (*shown, "/dev", "/proc", "/sys", "/tmp", "/home"):
        Path(f"{image}{folder}").mkdir(parents=True, exist_ok=True)
    for name in ("bin", "lib", "lib64"):
        (image / name).symlink_to(f"usr/{name}")
    (image / "is-the-image").touch()
    binds = " ".join(f"--bind={folder}" for folder in sorted(shown))
    python = f"ch-run --no-home --no-passwd --private-tmp {binds} {image} -- {sys.executable}"
    own = notebook(slurm, f"job={{'python': {python!r}, 'prologue': 'export USER=alice'}}")
    own("def look(comm): return np.array([os.path.exists('/is-the-image')])")
    assert own("print(sk.local_map(look, placements=[sk.Shard(0)] * 2).to_numpy().sum())") == "4"
    signal_all(slurm.processes("n2"), signal.SIGKILL)
    assert "machine n2" in failure(own)
    own("mesh.recover()")
    assert own(CHECK) == "True"
    own("mesh.close()")
    slurm.wait_until_idle()


def firewall(*ports):
    """A tap that lets the login machine call only slurmd and these ports."""

    def tap(p):
        is_call = p[9] == 6 and p[33] & 0x12 == 0x02 and p[15] == LOGIN
        is_open = int.from_bytes(p[22:24]) in (6818, *ports)
        return b"\x45" + bytes(19) if is_call and not is_open else p

    return tap


def a_strict_centre():
    slurm = Slurm(batch_only=True)
    own, home = Notebook(slurm), Path(str(ALICE))
    assert "error" in slurm.ask("sh", "-c", "srun true 2>&1")
    (home / "site.toml").write_text("""
        account = "site"
        ports = "7400-7419"
        output = "logs/%j.log"
        prologue = ["echo loading modules", "export SCRATCH=$HOME/scratch-$SLURMD_NODENAME"]
    """)
    own(f"os.environ.update({script.DEFAULTS_VARIABLE}='site.toml', SLURM_ACCOUNT='ocean')")
    own("job = {'python': f'env WRAPPED=1 {sys.executable}', 'mem': '600M'}")
    own("options = dict(cluster='slurm', job=job, spares=1, spill='$SCRATCH/spill')")
    text = own("print(sk.Mesh(2, dry_run=True, **options).job_script())")
    assert "#SBATCH --account=ocean" in text and "echo loading" in text and not slurm.jobs("all")

    slurm.lab.tap = firewall(*range(7400, 7420))
    assert "lowered to 255.0 MiB" in own("mesh = sk.Mesh(2, memory_limit='1 GiB', **options)")
    assert own("print(int(sk.arange(5).sum()), 3000 < mesh.time_left <= 3600)") == "10 True"
    ((job, *_),) = slurm.jobs()
    assert slurm.ask("squeue", "-h", "-o%a") == "ocean"
    assert any("WRAPPED" in process.environ() for process in slurm.processes("n1"))
    assert (home / "scratch-n1/spill").is_dir()
    assert "loading modules" in (home / f"logs/{job}.log").read_text()
    own("mesh.close()")

    said = own("sk.Mesh(1, cluster='slurm', spill='$NO_SUCH/spill', on_failure='recover')")
    assert "names $NO_SUCH, which is not set" in said and "trying again" not in said
    said = own("sk.Mesh(1, cluster='slurm', job={'prologue': 'no-such-module'})")
    assert re.search("(?s)prologue or Python failed .* no-such-module: command not found", said)
    assert "login node" in own("print(sk.ones(3).device.size)")
    assert own("print(sk.ones(3).device.size <= 2)") == "True"
    slurm.wait_until_idle()


def a_slow_python_and_a_firewall():
    slurm = Slurm()
    own = Notebook(slurm)
    assert not own("sk.Mesh(1, cluster='slurm', job={'prologue': 'sleep 25'}).close()")

    slurm.lab.tap = firewall()
    said = own("sk.Mesh(1, cluster='slurm', on_failure='recover')")
    assert said.startswith("MeshError") and "a firewall is in the way" in said


def a_slow_prolog_and_a_job_with_no_driver():
    """Every two minutes, the script looks for the pilots."""
    slurm = Slurm(prolog="/bin/sleep 25")
    own, lost = Notebook(slurm), Notebook(slurm, BOB)
    lost.begin("sk.Mesh(1, cluster='slurm', job={'begin': 'now+10'})")
    until(lambda: slurm.jobs("PENDING"))
    kernel = psutil.Process(lost.process.pid)
    signal_all([*kernel.children(recursive=True), kernel], signal.SIGKILL)
    until(lambda: slurm.jobs("RUNNING"))
    own("mesh = sk.Mesh(1, cluster='slurm')")
    time.sleep(125)
    assert [job[1:] for job in slurm.jobs("all")] == [["bob", "COMPLETED"], ["alice", "RUNNING"]]
    assert own("print(int(sk.arange(5).sum()))") == "10"


def with_a_hasty_script(options):
    """The batch script looks for its pilots after 15 s, and not 120. It must find them."""
    Path("hasty").mkdir()
    Path("hasty/sleep").write_text('#!/bin/sh\n[ "$1" = 120 ] && set 15\nexec /bin/sleep "$@"\n')
    Path("hasty/sleep").chmod(0o755)
    path = f"os.environ['PATH'] = '{Path('hasty').absolute()}:' + os.environ['PATH']"
    return f"{path}; mesh = sk.Mesh(2, cluster='slurm', job={options!r})"


def a_hidden_partition():
    """Slurm shows an ordinary user its steps only if asked for all."""
    own = Notebook(Slurm())
    own(with_a_hasty_script({"partition": "own"}))
    assert own("time.sleep(20); print(int(sk.arange(5).sum()))") == "10"


def a_prologue_sources_a_script():
    """Conda's `activate` takes any arguments for the name of an environment."""
    Path("activate").write_text("[ $# = 0 ]")
    job = {"prologue": f"source {Path('activate').absolute()} && set -- a b"}
    said = Notebook(Slurm())(f"sk.Mesh(1, cluster='slurm', job={job!r}).close()")
    assert [x for x in said.splitlines() if not x.startswith("waiting for a mesh of 1 ")] == []


def workers_run_setup():
    Path("sea.py").write_text("GAIN = 1\ndef scale(a): return a * GAIN")
    own = Notebook(Slurm())
    own(f"import sys; sys.path.append({str(Path.cwd())!r}); import sea")
    own("setup = lambda: setattr(sea, 'GAIN', 3); setup()")
    own("mesh = sk.Mesh(2, cluster='slurm', imports=['sea'], setup=setup)")
    assert own("print(float(sk.map_blocks(sea.scale, sk.ones(16)).sum()))") == "48.0"


def one_nodes_prolog_is_slow():
    own = Notebook(Slurm(prolog='[ "$SLURMD_NODENAME" != n2 ] || /bin/sleep 25'))
    own(with_a_hasty_script({"nodes": 2, "nodelist": "n1,n2"}))
    assert own("print(int(sk.arange(5).sum()), mesh.size)") == "10 2"


STEPS = """
def step(_, shard):
    print(shard[0, 0], file=open("steps", "a"))
    time.sleep(0.5)
    return np.sqrt(shard + 1)
def run(steps):
    x, want = sk.zeros((1, 2**20)), 0.0
    for _ in range(steps):
        x, want = sk.local_map(step, x, placements=x.placements), np.sqrt(want + 1)
        float(x[0, 0])
    print(bool((x == want).all()))
"""


def work_outlives_the_time_limit(has_store):
    slurm = Slurm()
    own, options = Notebook(slurm), "store='saves'" if has_store else "on_failure='recover'"
    own(STEPS)
    own("sk.init_store('saves')")
    own(f"mesh = sk.Mesh(1, cluster='slurm', job={{'time': 1}}, {options})")
    if has_store:
        assert own("run(130)").endswith("True")
        assert len(Path(f"{ALICE}/steps").read_text().split()) == 130  # None was done twice.
        assert slurm.jobs("all")[0][2] == "COMPLETED" and len(slurm.jobs("all")) > 1
    else:
        assert re.search("MeshError: .* out of time, .* would get no further", own("run(400)"))
        assert len(slurm.jobs("all")) == 1


def a_requeued_driver_carries_on():
    slurm, benchmarks = Slurm(), Path(__file__).parents[2] / "benchmarks"
    own, log = Notebook(slurm), Path(f"{ALICE}/log")
    own(f"sys.path.append({str(benchmarks)!r}); import reanalysis")
    own("sk.init_store('saves'); mesh = sk.Mesh((1, 2), store='saves')")
    own("sk.save(reanalysis.inputs(sk, 'small', 0), 'inputs')")
    command = f"srun -n1 {sys.executable} -u {benchmarks}/cluster/requeued_job.py 1x2 saves"
    sbatch = f"sbatch --parsable --requeue -c2 --open-mode=append -o log --wrap '{command}'"
    job = own(f"os.system({sbatch!r})")
    assert "from cycle 0" in until(lambda: log.exists() and log.read_text().partition("\n")[0])
    slurm.ask("scancel", "--signal=USR1", job)
    until(lambda: slurm.jobs("PENDING") and "saved" in log.read_text())
    # It would wait for two minutes. A node refuses a job in the second in which it was killed.
    slurm.ask("scontrol", "update", f"job={job}", "starttime=now+3")
    until(lambda: slurm.jobs("COMPLETED"), patience=180)
    assert re.search("from cycle [1-9]", log.read_text())
    own("want, got = reanalysis.run(sk, **sk.load('inputs')), sk.load('results')")
    assert own("print({bool((got[name] == want[name]).all()) for name in want})") == "{True}"


def a_driver_that_is_requeued_unwarned_carries_on():
    """It is ended in a loop of saves, with a checkpoint in the store."""
    slurm, log = Slurm(), Path(f"{ALICE}/log")
    own = Notebook(slurm)
    own(f"_ = open('job.py', 'w').write({UNWARNED!r})")
    own(f"_ = os.system('{sys.executable} -m skerry store init ./saves')")
    sbatch = "sbatch --parsable --requeue -n4 --open-mode=append -o log"
    sbatch += f" --wrap '{sys.executable} -u job.py'"
    job = own(f"os.system({sbatch!r})")
    until(lambda: log.exists() and "saved 3" in log.read_text())
    slurm.ask("scontrol", "requeue", job)
    until(lambda: slurm.jobs("PENDING"), patience=90)
    slurm.ask("scontrol", "update", f"job={job}", "starttime=now+3")
    until(lambda: slurm.jobs("COMPLETED") or slurm.jobs("FAILED"), patience=180)
    before, after = log.read_text().split("from step ")[1:]
    assert 0 <= int(after.split()[0]) - int(re.findall(r"saved (\d+)", before)[-1]) <= 1
    assert after.endswith("True\n")


@pytest.mark.long
@pytest.mark.parametrize("has_store", [True, False])
def test_a_job_that_is_longer_than_its_time_limit(has_store):
    run_in_lab(work_outlives_the_time_limit, has_store)


@pytest.mark.parametrize(
    "story",
    [
        two_people_share_the_nodes,
        a_job_ends_with_its_driver,
        pytest.param(a_node_is_paused_before_the_job_starts, marks=pytest.mark.long),
        slurm_ends_the_job,
        the_shell_of_a_pilot_is_the_last_to_be_ended,
        an_idle_mesh_gives_its_nodes_back,
        a_batch_script_uses_its_own_nodes,
        a_strict_centre,
        a_hidden_partition,
        a_prologue_sources_a_script,
        workers_run_setup,
        one_nodes_prolog_is_slow,
        pytest.param(submitit_runs_the_driver, marks=pytest.mark.long),
        pytest.param(the_workers_are_in_a_container, marks=pytest.mark.long),
        pytest.param(a_slow_python_and_a_firewall, marks=pytest.mark.long),
        pytest.param(a_slow_prolog_and_a_job_with_no_driver, marks=pytest.mark.long),
        pytest.param(a_requeued_driver_carries_on, marks=pytest.mark.long),
        pytest.param(a_driver_that_is_requeued_unwarned_carries_on, marks=pytest.mark.long),
    ],
)
def test_on_slurm(story):
    run_in_lab(story)


@pytest.mark.parametrize("lost", ["n1", pytest.param("n2", marks=pytest.mark.long)])
def test_a_job_outlives_its_controller_and_a_node(lost):
    run_in_lab(a_spare_takes_over, lost)


@pytest.mark.parametrize(
    ("more", "job", "expected"),
    [
        ({}, {"exclusive": True, "qos": None}, "--exclusive --ntasks=512"),
        ({"spares": 2}, {}, "--nodes=18 --ntasks-per-node=32"),
        ({"machines": 64}, {}, "--nodes=64 --ntasks-per-node=8"),
        ({"spares": 1}, {"nodes": 20}, "--nodes=21 --ntasks-per-node=26"),
        ({}, {"ntasks_per_node": 1}, "--ntasks-per-node=1 --nodes=512"),
        ({"memory": 17 * GiB}, {"cpus-per-task": 2}, "--cpus-per-task=2 --mem-per-cpu=10390M"),
        ({"memory": GiB}, {"mem": "9G"}, "--mem=9G --ntasks=512"),
        ({"avoid": ("n7",)}, {}, "--ntasks=512 --exclude=n7"),
    ],
)
def test_the_job_that_is_asked_for(more, job, expected):
    request = Request("me", 512, 512, b"", {}, job=script.job_options(job), **more)
    nodes = {f"n{k}": commands.Node(32, "") for k in range(600)}
    assert " ".join(script.new_job(request, nodes)[1:]).startswith(expected)


def test_options_that_make_no_sense(monkeypatch):
    with pytest.raises(ValueError, match='needs cluster="slurm"'):
        sk.Mesh(1, job={})
    with pytest.raises(ValueError, match="only a mesh on a cluster"):
        sk.Mesh(1, spares=1)
    with pytest.raises(ValueError, match="cannot set 'ntasks'"):
        sk.Mesh(1, cluster="slurm", job={"ntasks": 2})
    monkeypatch.setenv("PATH", "/nowhere")
    with pytest.raises(sk.MeshError, match="no `srun` here"):
        sk.Mesh(1, cluster="slurm")
