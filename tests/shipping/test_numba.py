"""What Numba has frozen in the user's code is what workers freeze, or the function is refused."""

import subprocess
import sys

import numpy as np
import pytest

import skerry as sk
from tests.shipping.applying import mapped

pytest.importorskip("numba")
WAYS = {
    "njit": "@numba.njit\ndef scale(a): return a * {}",
    "parallel": "@numba.njit(parallel=True)\ndef scale(a): return a * {}",
    "helper": "@numba.njit\ndef gain(): return {}\n@numba.njit\ndef scale(a): return a * gain()",
    "recursive": "@numba.njit\ndef gain(n): return gain(n - 1) if n else {}\n"
    "def scale(a): return a * gain(2)",
    "vectorize": "@numba.vectorize(['f8(f8)'])\ndef scale(a): return a * {}",
    "guvectorize": "@numba.guvectorize(['(f8[:], f8[:])'], '(n)->(n)')\n"
    "def scale(a, out): out[:] = a * {}",
}
VALUES = {"TABLE[1]": "TABLE[1] = 5", "TABLE.max()": "TABLE[77] = 5", "config.N": "config.N = 5.0"}
HEAD = "import numba, numpy, config\nTABLE = numpy.full(99, 2.0)\n"


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("value", VALUES)
def test_a_change_before_the_first_call_is_refused_at_the_call(module, way, value):
    def compiled():
        physics = module(HEAD + WAYS[way].format(value))
        if way == "parallel":  # Running it would start threads in this process.
            physics.scale.compile("f8[:, :](f8[:, :])")
        else:
            physics.scale(np.ones((2, 2)))
        return physics

    module("N = 2.0", "config")
    with sk.Mesh(1, dry_run=True, sandbox=False):
        assert sk.map_blocks(compiled().scale, sk.ones((2, 2)), dtype=float).shape == (2, 2)
        exec(VALUES[value], vars(physics := compiled()))
        with pytest.raises(ValueError, match="has changed since Numba froze it"):
            sk.map_blocks(physics.scale, sk.ones((2, 2)), dtype=float)


def test_defining_it_again_is_enough(meshes):
    import numba

    def define():
        return numba.vectorize(["f8(f8)"])(lambda x: x * table[0])

    table = np.ones(2)
    scale, table[0] = define(), 5
    with meshes((1,)).as_default():
        with pytest.raises(ValueError, match="Define that function again"):
            mapped(scale)
        assert mapped(define()) == 5


CACHED = """
import sys, numba, numpy as np, skerry as sk
GAIN = float(sys.argv[1])
@numba.njit(cache=True)
def scale(a): return np.cumsum(a) * GAIN
scale(np.ones(2))
with sk.Mesh(1, dry_run=True, sandbox=False):
    try: print(sk.map_blocks(scale, sk.ones(2), dtype=float).size)
    except ValueError: print("refused")
"""


def test_code_from_numbas_cache_is_refused_only_if_it_is_stale(tmp_path):
    (script := tmp_path / "job.py").write_text(CACHED)
    printed = [subprocess.check_output([sys.executable, script, x], text=True) for x in "223"]
    assert printed == ["2\n", "2\n", "refused\n"]
