from collections.abc import Iterator

import pytest

import skerry as sk


@pytest.fixture(scope="session")
def _roomy() -> Iterator[sk.Mesh]:
    mesh = sk.Mesh((2, 2), machines=2, memory_limit=2**32)
    with mesh.as_default():
        # The first use of each link and routine touches pages that belong to no array.
        x = sk.ones((1024, 1024)).redistribute((sk.Shard(1), sk.Shard(1)))
        float(sk.sum(sk.sort(sk.exp(x) @ x.redistribute((sk.Shard(0), sk.Shard(0))))))
        del x
    yield mesh
    mesh.close()


@pytest.fixture
def roomy(_roomy: sk.Mesh) -> Iterator[sk.Mesh]:
    """The default thresholds, and exchanges that go both within and between machines."""
    with _roomy.as_default():
        yield _roomy
