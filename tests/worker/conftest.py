import mmap
from functools import partial
from unittest import mock

import numpy as np
import pytest

from skerry.worker.loops import cache
from skerry.worker.loops.codegen import has_fma, register_bytes
from skerry.worker.loops.compiler import compile_loop
from skerry.worker.memory import address
from skerry.worker.stages import forms, untiled

_compiled, _HAS_FMA = {}, has_fma()


@pytest.fixture
def both_ways(monkeypatch):
    """Runs something through NumPy and through its compiled loops, and compares the bytes."""
    asked = []
    monkeypatch.setattr(forms, "WORTH_COMPILING", 0)
    monkeypatch.setattr(untiled, "MOST_TILES", 0)

    def find(is_wide, wanted):
        """Any x86-64 processor can run the code that is written for either width of vector."""
        if (key := (is_wide, type(wanted), wanted)) not in _compiled:
            # The narrow code is also written as for a processor with no fused multiply-add.
            features = {"avx512f": is_wide, "fma": is_wide and _HAS_FMA}
            with mock.patch("llvmlite.binding.get_host_cpu_features", lambda: features):
                register_bytes.cache_clear()
                has_fma.cache_clear()
                assembly = wanted.assembly()
            code = compile_loop(assembly)
            _compiled[key] = mmap.mmap(-1, len(code), prot=7)
            _compiled[key][:] = code
        asked.append(wanted)
        return cache.SIGNATURE(address(np.frombuffer(_compiled[key], np.uint8)))

    def work_out(make):
        results = []
        for finder in (lambda _: None, partial(find, False), partial(find, True)):
            monkeypatch.setattr(cache, "find", finder)
            forms.form.cache_clear()
            forms.wide.cache_clear()
            results.append(make())
        assert results[0].tobytes() == results[1].tobytes() == results[2].tobytes()
        return results[0]

    with np.errstate(all="ignore"):
        yield work_out
    register_bytes.cache_clear()
    has_fma.cache_clear()
    assert asked
