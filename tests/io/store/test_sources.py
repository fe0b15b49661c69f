"""Which copy each piece of a file is taken from."""

import errno

import pytest

from skerry.io.store.format import shards

STORED = b"chunk" + shards.crc(b"chunk").to_bytes(shards.CHECKSUM, "little")
FILE = shards.File("c.0", len(STORED), "")


def failing():
    raise OSError(errno.EIO, "Input/output error")


def damaged():
    return STORED.upper()


def test_a_file_is_copied_from_the_next_source_if_one_fails():
    assert b"".join(shards.sound_pieces(FILE, [failing, damaged, lambda: STORED])) == STORED


@pytest.mark.parametrize("sources", [(failing, damaged), (damaged, failing)])
def test_a_file_is_not_called_damaged_while_a_source_cannot_be_read(sources):
    with pytest.raises(OSError, match="Input/output"):
        list(shards.sound_pieces(FILE, sources))
