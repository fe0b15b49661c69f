import pytest


@pytest.fixture
def options(thorough):
    """The long form holds the default deadline to the promise."""
    return {"shard_above": 0} | ({} if thorough else {"deadline": 2})
