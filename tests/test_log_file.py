"""A log reads the same from memory, the page cache and the disk, and gives up on a stuck disk."""

import os
import threading
from types import SimpleNamespace

import numpy as np
import pytest

from skerry.system import log_file
from skerry.units import MiB
from skerry.worker.spill import Spill


def test_what_was_appended_is_read_back_at_any_time(tmp_path, monkeypatch):
    monkeypatch.setattr(log_file, "_CACHED", 4 * log_file._BLOCK)
    monkeypatch.setattr(log_file, "_STALL", 120)
    log, rng = log_file.LogFile(str(tmp_path)), np.random.default_rng(0)
    data = rng.bytes(24 * 2**20)
    while log.size < len(data):
        log.append(data[log.size :][: int(2 ** rng.uniform(0, 22))])
        start, stop = sorted(rng.integers(0, log.size + 1, 2).tolist())
        assert log.read(start, stop - start) == data[start:stop]
    log.close()
    assert not list(tmp_path.iterdir())


def test_a_stuck_disk_is_not_waited_for(tmp_path, monkeypatch):
    monkeypatch.setattr(log_file, "_STALL", 0.1)
    monkeypatch.setattr(os, "pwrite", lambda *_: freed.wait())
    log, freed = log_file.LogFile(str(tmp_path)), threading.Event()
    with pytest.raises(TimeoutError):
        log.append(bytes(16 * 2**20))
    freed.set()


def test_a_short_log_takes_no_more_memory_than_it_began_with(tmp_path, monkeypatch):
    monkeypatch.setattr(log_file, "_STALL", 120)
    log, data = log_file.LogFile(str(tmp_path)), bytes(range(256)) * (12 * log_file._BLOCK // 256)
    monkeypatch.setattr(log_file, "_new_block", lambda: pytest.fail("it took another block"))
    log.append(data)
    assert log.read(0, len(data)) == data
    log.close()


def test_a_log_gives_its_room_to_what_is_spilled(tmp_path, monkeypatch):
    monkeypatch.setattr(log_file, "_STALL", 120)
    monkeypatch.setattr(log_file.shutil, "disk_usage", lambda _: SimpleNamespace(free=20 * MiB))
    monkeypatch.setattr(Spill, "_page_out", lambda *_: None)
    log, spill = log_file.LogFile(str(tmp_path)), Spill()
    log.append(bytes(4 * MiB))
    spill.open(str(tmp_path))
    held = [spill.allocate(10 * MiB)]
    assert log.read(0, 5) == bytes(5)
    held.append(spill.allocate(8 * MiB))
    with pytest.raises(OSError, match="spilling"):
        log.append(b"more")
    assert os.fstat(log._fd).st_blocks * 512 < 2 * MiB and not spill.error
    log.close()
