"""`skerry run` and `skerry explain`, and what a script's user sees while it waits."""

import contextlib
import json
import os
import pty
import re
import subprocess
import sys
import termios
import time
import types
from unittest import mock

import skerry as sk
from skerry.driver.display import progress
from tests.support.stores import begun

SKERRY = [sys.executable, "-m", "skerry"]
JOB = """\
import sys
import skerry as sk
from neighbour import twice

x = sk.ones((int(sys.argv[1]),) * 2)
y = x + x.T
sk.save(y, "y")
print(y.mesh.shape, float(twice(y).mean()), sys.argv[2:])
"""
SLOW = """\
import time
import skerry as sk
from skerry.api.calls import operation, running
from skerry.plan.steps import Task

nap = operation(lambda: running().tell(Task(lambda *_: time.sleep(0.4))))
x = sk.ones(4)
for _ in range(10):
    nap()
print(x.to_numpy())
"""


def skerry(folder, script, *words):
    (folder / "job.py").write_text(script)
    (folder / "neighbour.py").write_text("def twice(x):\n    return 2 * x\n")
    command = [*SKERRY, words[0], "job.py", *words[1:]]
    return subprocess.run(command, cwd=folder, capture_output=True, text=True)


def test_run(tmp_path):
    options = "--mesh", "1x2", "--store", begun(f"file://{tmp_path}/store"), "--trace", "t.json"
    done = skerry(tmp_path, JOB, "run", *options, "--dashboard", "--", "300", "--year")
    assert (done.returncode, done.stdout) == (0, "(1, 2) 4.0 ['--year']\n"), done.stderr
    assert "?token=" in done.stderr and json.loads((tmp_path / "t.json").read_text())


def test_a_refusal_names_the_users_line_and_has_no_traceback(tmp_path):
    done = skerry(
        tmp_path,
        JOB.replace("x + x.T", "sk.sort(x, axis=None)"),
        "run",
        "300000",
        "--mesh",
        "1",
        "--memory-limit",
        "1G",
    )
    assert done.returncode == 1 and "y = sk.sort(" in done.stderr and "PlanError" in done.stderr
    assert done.stderr.count('File "') == 1 and "Traceback" not in done.stderr


def test_explain_starts_no_worker_even_for_a_script_that_opens_a_mesh(tmp_path):
    own = "import skerry as sk; sk.Mesh((16, 32), cluster='127.0.0.1:1').__enter__(); "
    words = "explain", "600000", "--mesh", "16x32", "--costliest-first", "--top", "1"
    job = JOB.replace("sk.ones", "sk.random.default_rng(0).random")  # ones need not be moved
    for script in (job, own + job):
        done = skerry(tmp_path, script, *words)
        assert done.returncode == 0, done.stderr
        assert re.search(r"job.py:6  y = x \+ x.T\n(.*\n)?.* all-to-all +2.\d+ TiB", done.stdout)
        assert "job.py:5" not in done.stdout and "Stopped where a value is read" in done.stdout


def test_a_bar_shows_in_a_terminal_and_not_in_a_pipe(tmp_path):
    (tmp_path / "slow.py").write_text(SLOW)
    command = [*SKERRY, "run", "slow.py", "--mesh", "1"]
    ours, theirs = pty.openpty()
    termios.tcsetwinsize(theirs, (24, 100))
    piped, watched = (
        subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, stderr=stream)
        for stream in (subprocess.PIPE, theirs)
    )
    os.close(theirs)
    screen = b""
    with contextlib.suppress(OSError), open(ours, "rb", buffering=0) as terminal:
        while more := terminal.read(4096):
            screen += more
    assert re.search(rb"slow.py:9  nap\(\) +[1-9]\d%\|", screen), screen
    out, errors = piped.communicate()
    assert b"%|" not in errors and out == watched.communicate()[0] == b"[1. 1. 1. 1.]\n"


def test_saves_and_reads_have_bars_in_a_notebook(tmp_path, monkeypatch, capsys):
    kernel = types.SimpleNamespace(get_ipython=lambda: types.SimpleNamespace(kernel=None))
    monkeypatch.setitem(sys.modules, "IPython", kernel)
    monkeypatch.setattr(progress, "DELAY", 0)
    monkeypatch.setattr("skerry.cluster.session._GLANCE", 0.0001)
    with sk.Mesh(2, store=begun(f"file://{tmp_path}")) as mesh:
        sk.save(x := sk.ones((2048, 1024)), "ones")
        x.to_numpy()
        loaded = sk.load("ones")
        mesh._program.compute([loaded._value])  # a wait would send another batch after it
        session = mesh._supervisor.current
        while sum(r.filed for r in session.readings) != 2**24:
            assert not mesh._closing.wait(0.1)  # hosts report once a second
    shown = capsys.readouterr().out
    assert all(x in shown for x in ("saving ones (16.0 MiB)", "reading"))


def test_a_file_is_told_the_running_line_and_how_far_it_has_got(monkeypatch, capsys):
    def slowly(comm):
        time.sleep(0.7)
        return 0.0

    monkeypatch.delenv("TQDM_DISABLE", raising=False)
    monkeypatch.setattr(progress, "DELAY", 0)
    monkeypatch.setattr(progress, "NOTED_EVERY", 0)
    with sk.Mesh(2):
        float(sk.local_map(slowly, placements=(sk.Replicate(),)))
    assert re.search(r"\d+% after \d+ s: test_scripts.py:\d+  float\(sk", capsys.readouterr().err)


def test_a_run_of_short_waits_is_counted_and_given_no_share(monkeypatch, capsys):
    """Each one's own share would read 48%, 2%, 11%."""
    now = [0.0]
    monkeypatch.delenv("TQDM_DISABLE", raising=False)
    monkeypatch.setattr(progress, "_current", progress._Current())
    monkeypatch.setattr(progress, "time", mock.Mock(wraps=time, monotonic=lambda: now[0]))
    for length in [8] * 9 + [70]:
        with progress.job() as job:
            for second in range(length):
                now[0] += 1
                job.show(second / length, 0, 0)
    assert re.findall(r"skerry: (.*):", capsys.readouterr().err) == [
        "wait 4, with 30 s of waiting in all",
        "wait 8, with 60 s of waiting in all",
        "wait 10, with 90 s of waiting in all",
        "wait 10, with 120 s of waiting in all, is at 67% after 48 s",
    ]
