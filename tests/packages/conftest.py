from tests.data.conftest import downloads  # noqa: F401
