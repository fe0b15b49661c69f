from tests.io.formats.conftest import downloads, s3  # noqa: F401
