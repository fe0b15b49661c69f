import pytest

from tests.io.formats.conftest import downloads  # noqa: F401


@pytest.fixture(autouse=True)
def with_patches(compat):
    """Every test here runs as after `sk.compat.enable()`."""
