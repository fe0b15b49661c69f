from collections.abc import Iterator

import pytest

import skerry as sk


@pytest.fixture
def dry() -> Iterator[sk.Mesh]:
    with sk.Mesh(4, dry_run=True, sandbox=False) as mesh:
        yield mesh
