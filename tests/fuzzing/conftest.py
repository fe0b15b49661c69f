"""Every fuzzer runs under a memory limit, which the processes that it starts inherit."""

import os
import random
import resource
import secrets
import time
import traceback

import psutil
import pytest

from skerry.units import MiB
from tests.fuzzing.reading import Reader
from tests.io.store.conftest import s3  # noqa: F401
from tests.support.faults import PROMISE


@pytest.fixture(autouse=True)
def memory_limit():
    before = resource.getrlimit(resource.RLIMIT_DATA)
    resource.setrlimit(
        resource.RLIMIT_DATA, (psutil.Process().memory_info().data + 768 * MiB, before[1])
    )
    yield
    resource.setrlimit(resource.RLIMIT_DATA, before)


@pytest.fixture
def trials(thorough):
    """Run the decorated check on so many inputs, and report one input for each way that it fails.

    The check makes its input from a `random.Random`. The long form takes new seeds each time,
    and FUZZ_SEED repeats the input that a report names.
    """

    def run(check, count):
        prefix, again = secrets.token_hex(4) if thorough else "quick", os.environ.get("FUZZ_SEED")
        failures = {}
        for seed in [again] if again else (f"{prefix}-{k}" for k in range(count)):
            began = time.monotonic()
            try:
                check(random.Random(seed))
                assert time.monotonic() - began < PROMISE
            except (Exception, pytest.fail.Exception) as error:
                if again:
                    raise
                last = traceback.extract_tb(error.__traceback__)[-1]
                way = f"{type(error).__name__} at {last.filename}:{last.lineno}"
                failures.setdefault(way, []).append(f"FUZZ_SEED={seed}: {str(error)[-600:]}")
        lines = [f"{len(own)} x {way}\n  {own[0]}" for way, own in failures.items()]
        if lines:
            pytest.fail("\n".join(lines), pytrace=False)

    return lambda quick, long: lambda check: run(check, long if thorough else quick)


@pytest.fixture
def reader(memory_limit):
    yield (found := Reader())
    found.mesh.close()
