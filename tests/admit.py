"""Admit new tests of faults or of time: each must give the same outcome 20 times under load.

Run it as `make admit TESTS="tests/cluster/test_faults.py -k NAME"`. Every run has a new process and
the cores that it would have in CI, but a busy loop competes for each of them.
"""

import contextlib
import os
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

RUNS = 20
_SPIN = "import os, sys\nos.sched_setaffinity(0, [{}])\nwhile os.getppid() == {}: sum(range(9999))"


def outcomes_under_load(arguments: list[str]) -> dict[str, Counter[str]]:
    with contextlib.ExitStack() as stack:
        records = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        for core in os.sched_getaffinity(0):
            command = [sys.executable, "-c", _SPIN.format(core, os.getpid())]
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        options = "-q", "--isolate", f"--repeat={RUNS}", f"--records={records}"
        ended = subprocess.run([sys.executable, "-m", "pytest", *options, *arguments])
        if ended.returncode > 1:
            sys.exit("Nothing is admitted, as pytest could not run the tests.")
        outcomes = defaultdict(Counter)
        for line in (records / "tests.tsv").read_text().splitlines()[1:]:
            _, outcome, test = line.split("\t", 2)
            outcomes[test][outcome] += 1
        return outcomes


def is_admitted(outcomes: Counter[str]) -> bool:
    """A known bug must show every time. A test that was skipped has shown nothing."""
    return RUNS in (outcomes["passed"], outcomes["xfailed"])


def main(arguments: list[str]) -> None:
    if not arguments:
        sys.exit('Name the tests, as in: make admit TESTS="tests/cluster/test_faults.py -k NAME"')
    outcomes = outcomes_under_load(arguments)
    for test, counts in outcomes.items():
        tally = ", ".join(f"{count} {outcome}" for outcome, count in counts.items())
        print(f"{'admitted' if is_admitted(counts) else 'REFUSED'}: {test} ({tally})")
    sys.exit(not all(map(is_admitted, outcomes.values())))


if __name__ == "__main__":
    main(sys.argv[1:])
