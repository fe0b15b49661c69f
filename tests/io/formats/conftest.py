import errno
import os

import pytest

from skerry.driver.data import transfers
from skerry.system import linux
from tests.io.store.conftest import s3  # noqa: F401


@pytest.fixture
def without_exchange(monkeypatch: pytest.MonkeyPatch) -> None:
    """The file system cannot exchange two folders, as NFS and Lustre cannot."""

    def refuse(*_):
        raise OSError(errno.EINVAL, os.strerror(errno.EINVAL))

    monkeypatch.setattr(linux, "exchange", refuse)


@pytest.fixture
def downloads(monkeypatch: pytest.MonkeyPatch) -> list[int]:
    """The number of elements in each array that the program has read."""
    sizes, download = [], transfers.download

    def counted(value):
        # The mesh is shared, and may checkpoint earlier tests' small arrays at any moment.
        if not value.program._aside:
            sizes.append(value.layout.size)
        return download(value)

    monkeypatch.setattr(transfers, "download", counted)
    return sizes
