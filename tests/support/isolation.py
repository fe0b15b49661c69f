"""`pytest --isolate`: a new process for each file, and cores of its own for each test of faults.

This process collects the tests and prints their reports, as with xdist. Each *job* is a process
that runs one file's tests in order (`tests.support.job`), or one of the targets in `--also`.

Tests that declare cores (`tests.support.cores`) start first, each job on cores that no other may
use. The rest share a quarter of a large machine meanwhile, and then every core that has come free.
None of those starts while the shared cores are crowded with processes, whoever's they are.
When nothing waits to start, a second process takes over half of what a slow file has left.
Whatever a job leaves running is ended with it (`tests.support.reaper`).

As the run goes, it writes every duration and every failure to the folder that `--records` names.
"""

import math
import os
import subprocess
import sys
import time
import warnings
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from multiprocessing.connection import Connection, Pipe, wait
from pathlib import Path

import psutil
import pytest

from tests.support import cores

JOBS_PER_SHARED_CORE = 0.85  # Every test starts processes of its own.
MOST_PROCESSES_PER_SHARED_CORE = 2  # that want to run, when another job starts
MEMORY_PER_JOB = 4 * 2**30
SHARED_FROM_THE_START = 0.25  # of the cores, if there are 16 or more
MAKE_COUNTS_AS = 2  # jobs
CASES_PER_JOB = 5
WORTH_SPLITTING = 40  # seconds that a file is expected to need still

_TIME_TO_JUDGE = 20  # seconds
_TIME_BETWEEN_COUNTS = 1  # second
_ROOT = Path(__file__).parents[2]
_REAPER = Path(__file__).with_name("reaper.py")
# As under xdist, the main module has no file, and the current folder is not on the path.
_START = (
    f"import sys; sys.path[0] = {str(_ROOT)!r}; from tests.support.job import main;"
    " del sys.path[0]; main()"
)


def add_options(parser: pytest.Parser) -> None:
    add = parser.getgroup("isolation").addoption
    add("--isolate", action="store_true", help="give each file a process, and faults their cores")
    add("--also", default="", help="with --isolate: targets of make's to run and report as tests")
    add("--repeat", type=int, default=1, help="with --isolate: run everything so many times")
    add("--records", default="build/tests", help="with --isolate: the folder for durations")


def expected_seconds(item: pytest.Item) -> float:
    """A rough guess, which only decides what starts first."""
    if item.get_closest_marker("early"):
        return 150
    if case := getattr(item, "case", None):
        return case.seconds / 15
    return 3 if cores.declared_by(item) else 0.5


@dataclass(eq=False)
class Job:
    path: str  # or make's target
    own_cores: int
    unsent: list[str]  # tests
    is_make: bool = False
    sent: list[str] = field(default_factory=list)  # and not finished
    finished: int = 0
    status: int | None = None  # pytest's, once it has reached its end

    def start(self, command: list[str], on: set[int], output: Path) -> None:
        self.cores, self.output, self.began = on, output, time.monotonic()
        self.busy_before = self._busy()
        self.link, theirs = Pipe()
        with theirs, output.open("wb") as file:
            given = [] if self.is_make else [theirs.fileno()]
            words = ["taskset", "-c", ",".join(map(str, on))]
            words += [sys.executable, "-P", _REAPER, output.with_suffix(".left")]
            words += [] if self.is_make else [sys.executable, "-c", _START, str(*given)]
            streams = {"stdin": subprocess.DEVNULL, "stdout": file, "stderr": file}
            env = psutil.Process().environ()  # as it was before any import could change it
            self.process = subprocess.Popen([*words, *command], pass_fds=given, env=env, **streams)

    def leftovers(self) -> str:
        """The names of the processes that outlived it."""
        note = self.output.with_suffix(".left")
        return note.read_text() if note.exists() else ""

    def seconds_left(self) -> float:
        """For the tests that another process could take, going by those that it has run."""
        spent = time.monotonic() - self.began
        if spent < _TIME_TO_JUDGE or not self.sent:
            return 0
        return len(self.unsent) * spent / (self.finished + 1)

    def busy_share(self) -> float:
        """The share of the time for which its cores have been at work."""
        whole = len(self.cores) * (time.monotonic() - self.began)
        return (self._busy() - self.busy_before) / whole

    def _busy(self) -> float:
        times = psutil.cpu_times(percpu=True)
        return sum(x.user + x.nice + x.system for k, x in enumerate(times) if k in self.cores)


class Crowd:
    """Counts the processes that are running on each core, or waiting for it."""

    def __init__(self) -> None:
        self._counts, self._counted_at = Counter[int](), -math.inf

    def __call__(self, on: set[int]) -> int:
        if time.monotonic() > self._counted_at + _TIME_BETWEEN_COUNTS:
            states = (x.info for x in psutil.process_iter(["status", "cpu_num"]))
            self._counts = Counter(x["cpu_num"] for x in states if x["status"] == "running")
            self._counted_at = time.monotonic()
        return sum(self._counts[core] for core in on)


class Cores:
    """Decides where a job may start. No core is ever both reserved and in another job's use."""

    def __init__(self, usable: set[int], memory: int, crowd: Callable[[set[int]], int]) -> None:
        self._crowd = crowd
        self.usable, self._most_jobs = usable, max(2, memory // MEMORY_PER_JOB)
        count = int(SHARED_FROM_THE_START * len(usable)) if len(usable) >= 16 else 0
        self.always_shared = set(sorted(usable)[:count])

    def find(self, job: Job, running: list[Job], are_wanted: bool) -> set[int] | None:
        """`are_wanted` says that some job still waits for cores of its own."""
        if len(running) >= self._most_jobs:
            return None
        if job.own_cores:
            reservable = self.usable - self.always_shared
            free = sorted(reservable.difference(*(x.cores for x in running)))
            count = min(job.own_cores, len(reservable))
            return set(free[:count]) if len(free) >= count else None
        unreserved = self.usable.difference(*(x.cores for x in running if x.own_cores))
        shared = self.always_shared if are_wanted else unreserved
        load = sum(MAKE_COUNTS_AS if x.is_make else 1 for x in running if not x.own_cores)
        if load >= round(JOBS_PER_SHARED_CORE * len(shared)):
            return None
        is_crowded = load and self._crowd(shared) >= MOST_PROCESSES_PER_SHARED_CORE * len(shared)
        return None if is_crowded else shared


class Isolation:
    def __init__(self, config: pytest.Config) -> None:
        if config.getoption("numprocesses", None):
            raise pytest.UsageError("--isolate uses every core; narrow it with taskset, and not -n")
        self._config, self._started = config, 0
        self._cores = Cores(os.sched_getaffinity(0), psutil.virtual_memory().total, Crowd())
        self._waiting: list[Job] = []
        self._running: list[Job] = []
        self._tests: dict[tuple[Job, str], list[pytest.TestReport]] = defaultdict(list)
        self._records = config.rootpath / config.getoption("--records")

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtestloop(self, session: pytest.Session) -> bool | None:
        if session.testsfailed or self._config.option.collectonly:
            return None  # pytest's own loop knows what to say.
        self._waiting, self._began = self._plan(session.items), time.monotonic()
        session.testscollected = sum(len(job.unsent) or 1 for job in self._waiting)
        self._scratch = self._config._tmp_path_factory.getbasetemp()
        self._records.mkdir(parents=True, exist_ok=True)
        (self._records / "failures.txt").write_text("")
        (self._records / "tests.tsv").write_text("seconds\toutcome\ttest\n")
        (self._records / "files.tsv").write_text("seconds\tbegan\tcores\tbusy\ttests\tfile\tleft\n")
        if self._cores.always_shared:
            os.sched_setaffinity(0, self._cores.always_shared)
        try:
            while self._waiting or self._running:
                self._start_what_fits()
                self._listen()
                if session.shouldfail:
                    raise session.Failed(session.shouldfail)
        finally:
            for job in self._running:
                job.process.terminate()
                job.process.wait()
        return True

    def _plan(self, items: list[pytest.Item]) -> list[Job]:
        """The jobs in the order that they start: by their cores, and then the slowest first."""
        groups = defaultdict(list)
        for item in items:
            groups[item.path, cores.declared_by(item)].append(item)
        parts = [(count, x) for (_, count), own in groups.items() for x in _parts_of(own)]
        parts.sort(key=lambda x: (-x[0], -sum(map(expected_seconds, x[1]))))
        jobs = [
            Job(str(part[0].path), count, [x.nodeid for x in part])
            for count, part in parts
            for _ in range(self._config.getoption("--repeat"))
        ]
        targets = self._config.getoption("--also").split()
        return [Job(target, cores.SHARED, [], is_make=True) for target in targets] + jobs

    def _start_what_fits(self) -> None:
        for is_reserved in True, False:
            while self._start_one(is_reserved):
                pass

    def _start_one(self, is_reserved: bool) -> bool:
        """Start the next job of this kind, or else split the one that has most left to do."""
        job = next((x for x in self._waiting if bool(x.own_cores) == is_reserved), None)
        alike = [x for x in self._running if bool(x.own_cores) == is_reserved]
        slowest = None if job else max(alike, key=Job.seconds_left, default=None)
        if slowest and slowest.seconds_left() > WORTH_SPLITTING:
            half = slowest.unsent[len(slowest.unsent) // 2 :]
            job = Job(slowest.path, slowest.own_cores, half)
        are_wanted = any(x.own_cores for x in self._waiting)
        if not (job and (on := self._cores.find(job, self._running, are_wanted))):
            return False
        if slowest:
            del slowest.unsent[-len(job.unsent) :]
        else:
            self._waiting.remove(job)
        self._started += 1
        folder = self._scratch / f"job{self._started}"
        job.start(self._command(job, folder), on, folder.with_suffix(".txt"))
        self._running.append(job)
        return True

    def _command(self, job: Job, folder: Path) -> list[str]:
        if job.is_make:
            return ["make", "--no-print-directory", "-C", str(self._config.rootpath), job.path]
        option = self._config.option
        words = [job.path, f"--basetemp={folder}", f"--tb={option.tbstyle}", "-q"]
        words += ["-p", "no:cacheprovider", f"--rootdir={self._config.rootpath}"]
        words += ["--thorough"] if getattr(option, "thorough", False) else []
        return words + ([] if option.timeout is None else [f"--timeout={option.timeout}"])

    def _listen(self) -> None:
        """A job's link may outlive it in a fork, so its process tells when it has ended."""
        wait([job.link for job in self._running if not job.link.closed], timeout=0.2)
        for job in list(self._running):
            has_ended = job.process.poll() is not None
            while message := _receive(job.link):
                self._handle(job, *message)
            if has_ended:
                self._finish(job)

    def _handle(self, job: Job, kind: str, content) -> None:
        hook = self._config.hook
        if kind == "next":
            name = job.unsent.pop(0) if job.unsent else None
            job.sent += [name] if name else []
            try:
                job.link.send(name)
            except OSError:
                job.link.close()  # It has died, which `_finish` will report.
        elif kind == "report":
            self._report(
                job, hook.pytest_report_from_serializable(config=self._config, data=content)
            )
        elif kind == "warning":
            text, file, line, nodeid = content
            warning = warnings.WarningMessage(text, Warning, file, line)
            said = {"warning_message": warning, "when": "runtest", "location": None}
            hook.pytest_warning_recorded.call_historic(kwargs=said | {"nodeid": nodeid})
        else:
            job.status = content

    def _finish(self, job: Job) -> None:
        """Whatever keeps a job from its proper end is a failure. No test is ever run again."""
        self._running.remove(job)
        job.link.close()
        code, seconds = job.process.returncode, time.monotonic() - job.began
        name = (
            f"make {job.path}" if job.is_make else os.path.relpath(job.path, self._config.rootpath)
        )
        printed = job.output.read_text(errors="replace")
        failure = f"its process ended with status {code}, and had printed:\n{printed}"
        if job.is_make:
            self._report_whole(job, name, failure if code else None, seconds)
        elif job.sent:  # It ended in the first of these. The others have not begun.
            crashed, *others = job.sent + job.unsent
            self._report_whole(job, crashed, failure)
            if others:
                self._waiting.insert(0, Job(job.path, job.own_cores, others))
        elif job.unsent:  # It could not even start.
            for k, test in enumerate(job.unsent):
                self._report_whole(job, test, f"see {job.unsent[0]}" if k else failure)
        elif job.status not in (pytest.ExitCode.OK, pytest.ExitCode.TESTS_FAILED):
            self._report_whole(job, name, failure)
        busy = f"{job.busy_share():.2f}" if job.own_cores else ""
        figures = f"{seconds:.1f}", f"{job.began - self._began:.0f}", job.own_cores, busy
        self._record("files.tsv", *figures, job.finished, name, job.leftovers())

    def _report_whole(self, job: Job, name: str, failure: str | None, seconds: float = 0) -> None:
        place, outcome = (name.partition("::")[0], None, name), "failed" if failure else "passed"
        call = pytest.TestReport(name, place, {}, outcome, failure, "call", duration=seconds)
        self._report(job, call)
        self._report(job, pytest.TestReport(name, place, {}, "passed", None, "teardown"))

    def _report(self, job: Job, report: pytest.TestReport) -> None:
        name, hook = report.nodeid, self._config.hook
        if not (phases := self._tests[job, name]):
            hook.pytest_runtest_logstart(nodeid=name, location=report.location)
        phases.append(report)
        hook.pytest_runtest_logreport(report=report)
        if report.failed:
            printed = (f"\n--- {title}\n{text}" for title, text in report.sections)
            self._record("failures.txt", f"=== {name}\n{report.longreprtext}{''.join(printed)}")
        if report.when == "teardown":
            hook.pytest_runtest_logfinish(nodeid=name, location=report.location)
            job.sent, job.finished = [x for x in job.sent if x != name], job.finished + 1
            seconds = sum(x.duration for x in self._tests.pop((job, name)))
            self._record("tests.tsv", f"{seconds:.2f}", _outcome(phases), name)

    def _record(self, file: str, *fields: object) -> None:
        with (self._records / file).open("a", errors="backslashreplace") as opened:
            print(*fields, sep="\t", file=opened)


def _parts_of(items: list[pytest.Item]) -> list[list[pytest.Item]]:
    """Cases share nothing, so a file's are divided from the start."""
    size = CASES_PER_JOB if hasattr(items[0], "case") else len(items)
    return [items[k : k + size] for k in range(0, len(items), size)]


def _receive(link: Connection) -> tuple | None:
    try:
        return link.recv() if not link.closed and link.poll() else None
    except (EOFError, OSError):
        link.close()
        return None


def _outcome(phases: list[pytest.TestReport]) -> str:
    if any(x.failed for x in phases):
        return "failed"
    is_skipped = any(x.skipped for x in phases)
    if any(hasattr(x, "wasxfail") for x in phases):
        return "xfailed" if is_skipped else "xpassed"
    return "skipped" if is_skipped else "passed"
