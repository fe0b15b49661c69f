"""A spill file that is larger than memory, and so has left the system's cache."""

import mmap
import os
import resource
from pathlib import Path

import numpy as np

from skerry.worker.spill import Spill, is_strided


def test_a_time_series_does_not_read_all_the_maps_from_the_disk():
    spill = Spill()
    spill.open("")
    file = spill.allocate(256 * 2**20)
    maps = np.ndarray((1024, 64, 512), np.float64, file)
    maps[...] = np.arange(1024.0)[:, None, None]
    spill.seal(maps)
    file.faults -= 1000  # as if earlier reads had gone to the disk
    file.flush()
    file.madvise(mmap.MADV_DONTNEED)
    for link in Path("/proc/self/fd").iterdir():
        if link.exists() and link.stat().st_size == len(file):
            os.posix_fadvise(int(link.name), 0, 0, os.POSIX_FADV_DONTNEED)

    def bytes_read():
        return 512 * resource.getrusage(resource.RUSAGE_THREAD).ru_inblock

    before = bytes_read()
    series = spill.gathered(maps[::-1, 7, :100]).copy()
    assert bytes_read() - before <= 1024 * 2 * os.sysconf("SC_PAGESIZE")
    np.testing.assert_array_equal(series.T, np.tile(np.arange(1024.0)[::-1], (100, 1)))


def test_rows_that_lie_close_together_share_their_runs():
    assert not is_strided((32, 1, 52, 187), (32, 8, 362, 361), 8)
    assert is_strided((3652, 1, 16), (3652, 100, 100), 8)
