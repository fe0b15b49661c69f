"""Turns the cases of a `cases_*.py` file into pytest's items. See `tests.support.cases`."""

import ast
import contextlib
import itertools
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest

from tests.support import hung
from tests.support.cases import SKIPPED

ROOT = Path(__file__).parents[2]

# These folders' cases save often but are not about disks, so a slow disk should not fail them. Most
# others are about files, or mount things over /dev/shm, or seldom write.
IN_MEMORY = {"chaos", "driver", "driver/recovery"}
ABOUT_DISKS = {
    *("cases_copies_and_logs", "cases_kept_copies", "cases_recoveries", "cases_reruns"),
    *("cases_reruns_elsewhere", "cases_room_for_saves", "cases_replacements"),
}
_ROOM_IN_MEMORY = 8 * 2**30  # A container's /dev/shm is often tiny.


@dataclass(frozen=True)
class Case:
    name: str
    line: int
    is_known_bug: bool
    kind: str
    seconds: float = 120
    measured: bool = False
    long: bool = False
    in_memory: bool | None = None
    cores: int | None = None


def cases_in(path: Path) -> Iterator[Case]:
    """They are read from the text, since what a file imports first is part of some cases."""
    for node in ast.parse(path.read_text()).body:
        decorators = getattr(node, "decorator_list", [])
        is_known_bug = any(ast.unparse(x) == "known_bug" for x in decorators)
        for call in decorators:
            if isinstance(call, ast.Call) and ast.unparse(call.func) == "case":
                arguments = map(ast.literal_eval, call.args)
                keywords = {x.arg: ast.literal_eval(x.value) for x in call.keywords}
                yield Case(node.name, node.lineno, is_known_bug, *arguments, **keywords)


class CaseFile(pytest.File):
    def collect(self) -> Iterator[pytest.Item]:
        for case in cases_in(self.path):
            yield CaseItem.from_parent(self, name=case.name, case=case)


class CaseItem(pytest.Item):
    def __init__(self, *, case: Case, **arguments) -> None:
        super().__init__(**arguments)
        self.case = case
        self.extra_keyword_matches.add(case.kind)
        self.add_marker(pytest.mark.timeout(case.seconds + 120))
        if case.measured:
            self.add_marker("measured")
        if case.cores is not None:
            self.add_marker(pytest.mark.cores(case.cores))
        if case.long:
            self.add_marker("long")
        if case.is_known_bug:
            self.add_marker("known_bug")
            self.add_marker(pytest.mark.xfail(reason=f"a known bug: {case.kind}", strict=True))

    def reportinfo(self) -> tuple[Path, int, str]:
        return self.path, self.case.line - 1, self.name

    def _is_in_memory(self) -> bool:
        if self.case.in_memory is not None:
            return self.case.in_memory
        is_listed = any(self.path.parent == ROOT / "tests" / x for x in IN_MEMORY)
        is_suited = is_listed and self.path.stem not in ABOUT_DISKS and not self.case.measured
        return is_suited and shutil.disk_usage("/dev/shm").free > _ROOM_IN_MEMORY

    def runtest(self) -> None:
        within = "/dev/shm" if self._is_in_memory() else None
        with tempfile.TemporaryDirectory(dir=within, ignore_cleanup_errors=True) as name:
            folder = Path(name)
            folder.chmod(0o755)  # some cases act as other users
            outcome = self._run_in(folder)
            printed = (folder / "output").read_text(errors="replace")
        self.add_report_section("call", "stdout", printed)
        if outcome.startswith(SKIPPED):
            pytest.skip(outcome.removeprefix(SKIPPED))
        if outcome != "ok":
            pytest.fail(outcome, pytrace=False)

    def _run_in(self, folder: Path) -> str:
        verdict, work = folder / "verdict", folder / "work"
        work.mkdir()
        environment = {"OPENBLAS_NUM_THREADS": "1", "TQDM_DISABLE": "1", **os.environ}
        environment["PYTHONPATH"] = str(ROOT)
        # A case sees the library as a user does. Poison would also touch the pages that it counts.
        del environment["SKERRY_POISON"]
        spent = hung.spent()
        with (folder / "output").open("ab") as output:
            child = subprocess.Popen(
                [sys.executable, self.path, self.name, verdict],
                cwd=work,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                start_new_session=True,
            )
        try:
            child.wait(self.case.seconds)
        except subprocess.TimeoutExpired:
            return f"no end in {self.case.seconds} s\n{hung.describe(child.pid, spent)}"
        finally:
            if child.returncode is None:  # It is not yet reaped, so its number is still its own.
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(child.pid, signal.SIGKILL)
                child.wait()
        if not verdict.exists():
            return f"the process ended with status {child.returncode}"
        return verdict.read_text()


def slowest_first(items: list[pytest.Item], jobs: int) -> list[pytest.Item]:
    """Deal the slow tests out to the jobs, as one that started last would leave the others idle.

    xdist starts each job on an equal run of the list. The slow tests are those marked `early`, and
    then the measured or longest cases by their time limits, as many of those wait out a deadline.
    """
    cases = [x for x in items if isinstance(x, CaseItem)]
    cases = [x for x in cases if x.case.measured or x.case.seconds > 300]
    slow = [x for x in items if x.get_closest_marker("early")]
    slow += sorted(cases, key=lambda x: -x.case.seconds)
    dealt = set(slow)
    others, ordered = (x for x in items if x not in dealt), []
    for jobs_left in range(jobs, 0, -1):
        share, first = (len(items) - len(ordered)) // jobs_left, slow[jobs_left - 1 :: jobs]
        ordered += [*first, *itertools.islice(others, share - len(first))]
    assert len(ordered) == len(items)
    return ordered
