import pytest


@pytest.fixture
def options(thorough):
    """The long form holds the default deadline to the promise."""
    return {"shard_above": 0} | ({} if thorough else {"deadline": 2})


def pytest_configure(config):
    config.addinivalue_line("markers", "long: runs only with --thorough")


def pytest_collection_modifyitems(config, items):
    if not config.getoption("--thorough"):
        items[:] = [item for item in items if not item.get_closest_marker("long")]
