"""What `memory_limit` accepts stays within it, other libraries' workspaces included."""

import numpy as np
import pytest
from footprint import Footprint

import skerry as sk
from skerry.cluster.local import machine_memory
from skerry.units import GiB, MiB, parse_bytes

pytestmark = pytest.mark.measured

PRIME = 1_000_003


def case(name, call, shape, dtype="f8", long=False):
    return pytest.param(call, shape, dtype, id=name, marks=[pytest.mark.long] * long)


@pytest.mark.parametrize(
    ("call", "shape", "dtype"),
    [
        case("fft of prime length", np.fft.fft, (2, PRIME)),
        case("rfft of prime length", np.fft.rfft, (2, PRIME), "f4"),
        case("irfft to prime length", lambda x: np.fft.irfft(x, PRIME), (2, PRIME // 2), "c16"),
        case("fft", np.fft.fft, (2, 2**20), "f4"),
        case("argsort", np.argsort, (2, 10**6)),
        case("sort", np.sort, (2, 10**6), "c16"),
        case("median", lambda x: np.median(x, 1), (2, 4 * 10**6)),
        case("svd", lambda x: np.linalg.svd(x).S, (2, 1000, 1000), "f4"),
        case("eigh", lambda x: np.linalg.eigh(x)[0], (2, 1000, 1000)),
        case("inv", np.linalg.inv, (2, 1200, 1200)),
        case("qr", lambda x: abs(np.linalg.qr(x).R), (2, 1200, 1200), long=True),
        case("eig", lambda x: np.sort(abs(np.linalg.eig(x)[0])), (2, 1000, 1000), long=True),
    ],
)
def test_an_operation_keeps_to_the_least_limit_that_accepts_it(call, shape, dtype):
    data = np.random.default_rng(0).random(shape).astype(dtype)

    def run():
        return call(sk.asarray(data, placements=(sk.Shard(0),)))

    with sk.Mesh(2, dry_run=True, sandbox=False) as dry:
        found = run()
        least = dry.stats().peak_bytes
    with sk.Mesh(2, memory_limit=least, spill=False) as mesh:
        with Footprint(mesh) as cost:
            found = run().to_numpy()
        assert least / 3 < cost.added < least + 16 * MiB
    want = call(data)
    assert abs(found - want).max() <= 1e-4 * abs(want).max()


def test_an_fft_whose_workspace_cannot_fit_is_refused():
    """It took 966 MiB."""
    with sk.Mesh((2, 2), memory_limit="200 MiB", spill=False):
        x = sk.ones((4, 6_000_011))
        with pytest.raises(sk.PlanError, match="memory_limit is 200"):
            np.fft.fft(x, axis=1).to_numpy()
        assert float(x.sum()) == x.size


@pytest.mark.parametrize(
    ("membership", "file"),
    [
        ("5:cpu:/other\n4:memory:/job/step\n0::/", "memory/job/step/memory.limit_in_bytes"),
        ("4:memory:/job/step", "memory/job/memory.limit_in_bytes"),
        ("4:memory:/docker/abc", "memory/memory.limit_in_bytes"),
        ("0::/job/step", "job/memory.max"),
    ],
)
def test_a_control_group_of_either_version_is_heeded(tmp_path, membership, file):
    assert machine_memory(tmp_path) > 100 * MiB
    files = {"proc/self/cgroup": membership, "sys/fs/cgroup/memory.max": "max"}
    for name, text in (files | {f"sys/fs/cgroup/{file}": 100 * MiB}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{text}\n")
    assert machine_memory(tmp_path) == 100 * MiB


def test_a_limit_may_be_text():
    assert sk.Mesh(1, dry_run=True, memory_limit="4 GiB").memory_limit == 4 * GiB
    texts = ("1.5g", "4GB", "512 MiB", "100", "1e9 B")
    assert list(map(parse_bytes, texts)) == [1.5 * GiB, 4 * 10**9, 512 * MiB, 100, 10**9]
    with pytest.raises(ValueError, match="4 GiB"):
        sk.Mesh(1, dry_run=True, memory_limit="plenty")
