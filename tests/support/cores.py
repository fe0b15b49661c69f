"""How many cores each test has to itself under `pytest --isolate`. See `tests.support.isolation`.

A test of faults or of time has its own, so that no neighbour can make it miss a deadline. So has
every case, since each has a time limit. Other tests share the rest. A test declares its cores with
`@pytest.mark.cores(n)`, or `@case(..., cores=n)`. Most need not, as the rules here cover them.
"""

from fnmatch import fnmatch

import pytest

SHARED = 0
FAULTS = 2
MEASURED = 3
CAMPAIGNS = 4

# The first pattern that matches a file's path within tests/ decides.
BY_PATH = {
    # These lie among the tests of faults, but compute in one process and have no deadline.
    "chaos/test_checker.py": SHARED,
    "cluster/test_balance.py": SHARED,
    "cluster/test_simulator.py": SHARED,
    "history/test_check.py": SHARED,
    "io/store/test_format.py": SHARED,
    "io/store/test_protocol_model.py": SHARED,
    "net/test_values.py": SHARED,
    # These keep many processes busy at once.
    "chaos/test_campaign.py": CAMPAIGNS,
    "cluster/cases_scale.py": CAMPAIGNS,
    "cluster/test_crowds.py": CAMPAIGNS,
    "cluster/test_many_ranks.py": CAMPAIGNS,
    "chaos/*": FAULTS,
    "cluster/*": FAULTS,
    "driver/recovery/*": FAULTS,
    "history/*": FAULTS,
    "io/store/*": FAULTS,
    "net/*": FAULTS,
    "api/test_signals.py": FAULTS,
    "fuzzing/test_cluster.py": FAULTS,
    "fuzzing/test_control.py": FAULTS,
    "io/formats/test_crossed_writes.py": FAULTS,
    "io/formats/test_failed_writes.py": FAULTS,
    "io/formats/test_hung_files.py": FAULTS,
    "io/formats/test_killed_reader.py": FAULTS,
    "io/formats/test_persist.py": FAULTS,
    "io/formats/test_stale.py": FAULTS,
    "io/formats/test_sweep.py": FAULTS,
    "io/formats/test_turns.py": FAULTS,
    "test_processes.py": FAULTS,
}


def declared_by(item: pytest.Item) -> int:
    if marker := item.get_closest_marker("cores"):
        return marker.args[0]
    path = item.nodeid.partition("::")[0].removeprefix("tests/")
    by_path = next((n for pattern, n in BY_PATH.items() if fnmatch(path, pattern)), SHARED)
    if item.get_closest_marker("measured"):
        return max(by_path, MEASURED)
    return max(by_path, FAULTS if hasattr(item, "case") else SHARED)
