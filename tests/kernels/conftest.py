import mmap

import numpy as np
import pytest

from skerry.worker.loops import cache
from skerry.worker.loops.compiler import compile_loop
from skerry.worker.memory import address
from skerry.worker.stages import forms

_compiled = {}


@pytest.fixture
def both_ways(monkeypatch):
    """Runs something through NumPy and through its compiled loops, and compares the bytes."""
    asked = []
    monkeypatch.setattr(forms, "WORTH_COMPILING", 0)

    def find(wanted):
        if wanted not in _compiled:
            code = compile_loop(wanted.assembly())
            _compiled[wanted] = mmap.mmap(-1, len(code), prot=7)
            _compiled[wanted][:] = code
        asked.append(wanted)
        return cache.SIGNATURE(address(np.frombuffer(_compiled[wanted], np.uint8)))

    def work_out(make):
        results = []
        for finder in (lambda _: None, find):
            monkeypatch.setattr(cache, "find", finder)
            forms.form.cache_clear()
            results.append(make())
        assert results[0].tobytes() == results[1].tobytes()
        return results[0]

    with np.errstate(all="ignore"):
        yield work_out
    assert asked
