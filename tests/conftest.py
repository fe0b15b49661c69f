import gc
import logging
import os
import signal
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

import hypothesis
import pytest

# Before Skerry is imported, here and in every process that a test starts. See `worker.memory`.
os.environ.setdefault("SKERRY_POISON", "1")
os.environ.setdefault("XDG_STATE_HOME", str(Path(__file__).parents[1] / "build/state"))

import skerry as sk
from skerry.driver.passes import schedule
from tests.support import collecting, hung, isolation, verifier


def pytest_addoption(parser: pytest.Parser) -> None:
    # The long forms find bugs that the short ones miss; journal/long-forms.md lists them, and no
    # rate was measured. They are off since they take hours. Run them before a release.
    parser.addoption("--thorough", action="store_true", help="run the long form of each campaign")
    isolation.add_options(parser)


def pytest_configure(config: pytest.Config) -> None:
    logging.getLogger("skerry.tracebacks").setLevel(logging.DEBUG)  # a failure shows every frame
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell's `&` has it ignored.
    schedule.observers.append(verifier.verify)
    if config.getoption("--isolate"):
        config.pluginmanager.register(isolation.Isolation(config))
    is_thorough = config.getoption("--thorough")
    checks = list(hypothesis.HealthCheck)  # they judge by the clock, and the machine may be busy
    hypothesis.settings.register_profile(
        "skerry",
        max_examples=10_000 if is_thorough else 100,
        derandomize=not is_thorough,  # or an old, rare bug could fail an unrelated change
        deadline=None,
        suppress_health_check=checks,
    )
    hypothesis.settings.load_profile("skerry")


def pytest_collect_file(parent: pytest.Collector, file_path: Path) -> pytest.Collector | None:
    if file_path.match("cases_*.py"):
        return collecting.CaseFile.from_parent(parent, path=file_path)
    return None


@pytest.hookimpl(wrapper=True)
def pytest_pycollect_makemodule(module_path: Path) -> Iterator[None]:
    """pytest would also import a file of cases that is named on its command line."""
    module = yield
    return None if module_path.match("cases_*.py") else module


@pytest.hookimpl(wrapper=True)
def pytest_collection() -> Iterator[None]:
    """Hide what the tests import from the garbage collector, which takes a second to walk it."""
    gc.disable()
    try:
        return (yield)
    finally:
        gc.collect()
        gc.freeze()
        gc.enable()


@pytest.hookimpl(trylast=True)  # This runs after `-m` and `-k` have chosen the tests.
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if not config.getoption("--thorough"):
        items[:] = [item for item in items if not item.get_closest_marker("long")]
    if hasattr(config, "workerinput"):
        items[:] = collecting.slowest_first(items, config.workerinput["workercount"])


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol() -> Iterator[None]:
    """The command line lowers the log's level, and some tests run that in their own process. So
    do fixtures of whole modules, which a fixture of each test would come too late to undo."""
    logger = logging.getLogger("skerry")
    level = logger.level
    try:
        return (yield)
    finally:
        logger.setLevel(level)


@pytest.hookimpl(wrapper=True, optionalhook=True)
def pytest_timeout_set_timer() -> Iterator[None]:
    """Describe a test's processes when its time runs out, before its failure ends them."""
    result = yield
    fail, spent = signal.getsignal(signal.SIGALRM), hung.spent()

    def describe_and_fail(*arguments: object) -> None:
        print(hung.describe(os.getpid(), spent), file=sys.stderr)
        fail(*arguments)

    if callable(fail):
        signal.signal(signal.SIGALRM, describe_and_fail)
    return result


@pytest.fixture(scope="session")
def thorough(request: pytest.FixtureRequest) -> bool:
    return bool(request.config.getoption("--thorough"))


@pytest.fixture(scope="session")
def meshes() -> Iterator[Callable[[tuple[int, ...]], sk.Mesh]]:
    """Meshes that shard everything, shared between tests. None of them is entered."""
    started: dict[tuple[int, ...], sk.Mesh] = {}

    def get(shape: tuple[int, ...]) -> sk.Mesh:
        if shape not in started or started[shape]._program.session.failure:
            started[shape] = sk.Mesh(shape, shard_above=0, machines=min(2, max(shape)))
        return started[shape]

    yield get
    for mesh in started.values():
        if "COVERAGE_PROCESS_CONFIG" in os.environ and not mesh._program.session.failure:
            save_coverage(mesh)
        mesh.close()


@pytest.fixture
def compat() -> Iterator[None]:
    """The patches to other packages. They are taken out again, so no other test depends on them."""
    sk.compat.enable()
    yield
    sk.compat.disable()


def save_coverage(mesh: sk.Mesh) -> None:
    """Closing kills the workers, so `make coverage` counts only those that have saved first."""

    def save(comm: object) -> float:
        import coverage

        coverage.Coverage.current().save()
        return 0.0

    with mesh.as_default():
        sk.local_map(save, placements=(sk.Replicate(),) * mesh.ndim).to_numpy()


@pytest.fixture
def mesh(meshes: Callable[[tuple[int, ...]], sk.Mesh]) -> Iterator[sk.Mesh]:
    """A shared 2x3 mesh on two machines, as the default."""
    with meshes((2, 3)).as_default() as found:
        yield found
