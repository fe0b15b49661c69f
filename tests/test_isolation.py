"""`pytest --isolate` loses no failure, and lets nothing else onto a reserved core."""

import contextlib
import os
import random
import subprocess
import sys
import textwrap
from collections import Counter
from pathlib import Path

import psutil
import pytest

from tests import admit
from tests.support import cores, hung
from tests.support.isolation import Cores, Crowd, Job

ROOT = Path(__file__).parents[1]
CONFTEST = f"""
import sys
sys.path.insert(0, {str(ROOT)!r})
from tests.support import isolation
pytest_addoption = isolation.add_options
def pytest_configure(config):
    config.addinivalue_line("markers", "cores")
    isolation.WORTH_SPLITTING = isolation._TIME_TO_JUDGE = float({{}})
    if config.getoption("--isolate"):
        config.pluginmanager.register(isolation.Isolation(config))
"""


@pytest.fixture
def run(tmp_path, monkeypatch):
    """Runs a suite of the given files, and returns its status, output and recorded outcomes."""

    def run(*options, splits_after="inf", **files):
        (tmp_path / "conftest.py").write_text(CONFTEST.format(repr(splits_after)))
        for name, text in files.items():
            (tmp_path / f"{name}.py").write_text("import os, pytest\n" + textwrap.dedent(text))
        command = [sys.executable, "-m", "pytest", "-q", "--isolate", *options]
        ended = subprocess.run(command, text=True, capture_output=True)
        rows = [x.split("\t") for x in Path("build/tests/tests.tsv").read_text().splitlines()[1:]]
        outcomes = sorted((test.split("::")[-1], outcome) for _, outcome, test in rows)
        return ended.returncode, ended.stdout, outcomes

    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PYTEST_DISABLE_PLUGIN_AUTOLOAD", "1")
    monkeypatch.setenv("PYTEST_PLUGINS", "pytest_timeout")
    return run


def test_every_outcome_is_counted_and_failures_are_shown_in_full(run):
    Path("Makefile").write_text("good:\n\t@true\nbad:\n\t@echo what make said; false\n")
    text = """
        def test_passes(): import warnings; warnings.warn("a warning")
        def test_fails(): print("what it printed"); assert 1 + 1 == 3
        def test_skips(): pytest.skip()
        @pytest.mark.xfail(strict=True)
        def test_known(): assert False
        @pytest.mark.xfail(strict=True)
        def test_mended(): pass
        @pytest.fixture(scope="session")
        def spoilt(): yield; raise OSError("at the very end")
        def test_last(spoilt): pass
    """
    status, output, _ = run("--also=good bad", test_a=text)
    closing = "3 failed, 3 passed, 1 skipped, 1 xfailed, 1 warning, 1 error in "
    assert status == 1 and output.splitlines()[-1].startswith(closing)
    for said in "what it printed", "assert (1 + 1) == 3", "what make said", "at the very end":
        assert said in output and said in Path("build/tests/failures.txt").read_text()


@pytest.mark.parametrize("crash", ["os._exit(0)", "os.kill(os.getpid(), 9)", "pytest.exit('', 0)"])
def test_a_crash_fails_its_test_and_the_others_run_once(run, crash):
    bodies = {"a": "pass", "b": crash, "c": "pass", "d": "pass"}
    status, _, outcomes = run(test_a="".join(f"def test_{k}(): {x}\n" for k, x in bodies.items()))
    assert status == 1
    assert outcomes == [(f"test_{k}", "failed" if k == "b" else "passed") for k in bodies]


@pytest.mark.parametrize(
    "needy",
    [
        "os.mark\ndef test_b(): pass",
        "@pytest.mark.parametrize('x', getattr(os, 'mark', [2]))\ndef test_b(x): pass",
    ],
    ids=["to be imported", "for its parameters"],
)
def test_a_file_that_needs_another_fails(run, needy):
    status, output, outcomes = run(test_a="os.mark = [1]\ndef test_a(): pass", test_b=needy)
    assert status == 1 and [x for _, x in outcomes] == ["passed", "failed"], output


def test_each_file_and_each_repetition_has_a_new_process(run):
    text = """
        @pytest.mark.cores(1)
        def test_it():
            assert not hasattr(os, "mark") and len(os.sched_getaffinity(0)) == 1
            os.mark = True
    """
    status, _, outcomes = run("--repeat=2", test_a=text, test_b=text)
    assert (status, outcomes) == (0, [("test_it", "passed")] * 4)


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="it needs two cores")
def test_an_idle_core_takes_over_part_of_a_slow_file(run):
    text = """
        import pathlib, time
        @pytest.mark.parametrize("k", range(8))
        def test_it(k):
            pathlib.Path(str(k)).touch(exist_ok=False)
            while k == 0 and not pathlib.Path("7").exists(): time.sleep(0.01)
    """
    status, _, outcomes = run("--timeout=100", splits_after=0, test_a=text)
    assert (status, outcomes) == (0, [(f"test_it[{k}]", "passed") for k in range(8)])


@pytest.mark.parametrize("count", [1, 2, 3, 8, 16, 32])
def test_no_other_job_may_use_a_reserved_core(count):
    rng, running = random.Random(count), []
    machine = Cores(set(range(count)), 2**40, crowd=lambda on: rng.randrange(3 * len(on)))
    for _ in range(2000):
        job = Job("", rng.choice([0, 0, 2, 4]), [])
        if on := machine.find(job, running, are_wanted=bool(job.own_cores) or rng.random() < 0.5):
            assert not any(x.cores & on for x in running if x.own_cores or job.own_cores)
            assert len(on) == min(job.own_cores, count) or not job.own_cores
            job.cores = on
            running.append(job)
        elif running:
            running.pop(rng.randrange(len(running)))
        else:
            assert not job.own_cores and machine.find(job, [], are_wanted=False)


@pytest.mark.parametrize(("processes", "may_start"), [(15, True), (16, False)])
def test_no_job_joins_a_crowd_of_processes(processes, may_start):
    machine, first = Cores(set(range(8)), 2**40, crowd=lambda on: processes), Job("", 0, [])
    first.cores = machine.find(first, [], are_wanted=False)
    assert first.cores  # or another program could stop the run for good
    assert bool(machine.find(Job("", 0, []), [first], are_wanted=False)) == may_start


def test_processes_that_wait_for_a_core_are_counted():
    core = min(os.sched_getaffinity(0))
    command = ["taskset", "-c", str(core), "sh", "-c", "echo; while :; do :; done"]
    with contextlib.ExitStack() as stack:
        for _ in range(3):
            loop = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
            stack.callback(loop.kill)
            loop.stdout.readline()
        assert Crowd()({core}) >= 3


def test_what_a_job_leaves_running_ends_with_it(run):
    text = """
        def test_it():
            os.system("setsid sh -c 'echo $$ > pid; exec sleep 600' & until [ -s pid ]; do :; done")
    """
    assert run(test_a=text)[0] == 0
    assert not psutil.pid_exists(int(Path("pid").read_text()))
    assert Path("build/tests/files.tsv").read_text().endswith("test_a.py\tsleep\n")


@pytest.mark.skipif(os.geteuid() != 0, reason="others may not be allowed to read a process")
def test_a_timeout_shows_the_stacks_of_every_python_child():
    inner = "def innermost(): print(flush=True); input()\ninnermost()"
    outer = f"import subprocess, sys; subprocess.run([sys.executable, '-c', {inner!r}])"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", outer], **pipes) as child:
        child.stdout.readline()
        said = hung.describe(child.pid, hung.spent())
        child.communicate(b"\n")
    assert "innermost (<string>:1)" in said and "run (subprocess.py" in said and "'steal'" in said


def test_every_rule_for_cores_names_a_file():
    assert [x for x in cores.BY_PATH if not any((ROOT / "tests").glob(x))] == []


@pytest.mark.parametrize(
    ("outcomes", "is_admitted"),
    [
        ({"passed": 20}, True),
        ({"xfailed": 20}, True),
        ({"passed": 19, "failed": 1}, False),
        ({"xfailed": 19, "xpassed": 1}, False),
        ({"skipped": 20}, False),
    ],
)
def test_only_twenty_like_outcomes_admit_a_test(outcomes, is_admitted):
    assert admit.is_admitted(Counter(outcomes)) == is_admitted
