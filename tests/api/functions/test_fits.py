"""Least squares and covariances of arrays with several blocks on each worker."""

import numpy as np
import pytest

import skerry as sk

LINES = """
np.polyfit(years, a[:, 0], 2, w=w, full=True)[:4]
np.polyfit(counts, a[:, :2], 1, cov=True), np.polyfit(counts, z[:, 0], 0, w=counts)
np.polyfit(counts, holes, 2), np.polyfit(w, counts.astype("u1"), 1, w=counts.astype("u1"))
np.polyfit(w, a, 0, w=w, full=True)[:2]
np.linalg.lstsq(z[:, 1:], z[:, :1]), np.linalg.lstsq(a[:, 2:], z[:, :2])
np.linalg.lstsq(a[:, [0, 1, 0]], counts)[:3]
np.linalg.lstsq((years[:, None] ** [0, 1]).astype("f4"), (0.02 * years + w).astype("f4"))
np.linalg.lstsq(a[:, [0, 1, 0]].astype("f4"), z.astype("c8"))[:3]
np.linalg.eig(a[:600].reshape(-1, 5, 5)), np.linalg.eigvals(a[:600].reshape(-1, 5, 5))
np.linalg.pinv(z), np.linalg.pinv(z.T), np.linalg.pinv(a[:, [0, 1, 0]], 1e-9)
np.cov(z.T, aweights=w), np.cov(a + 1e6, z, rowvar=False), np.corrcoef(counts, w)
np.cov(holes.T), np.cov(a[:9], z[:4])
np.cov(a.T, a.T[::-1], dtype="f4"), np.cov(a.reshape(150, -1))
""".strip().splitlines()


def data():
    rng = np.random.default_rng(8)
    a, w = rng.normal(size=(60_000, 5)), rng.random(60_000)
    holes = a[:, :3].copy()
    holes[41_234, 1] = np.nan
    years, counts = 1950 + 70 * rng.random(len(a)), rng.integers(0, 100, len(a))
    return {"a": a, "z": a + 1j * a[::-1], "w": w, "holes": holes, "years": years, "counts": counts}


def leaves(found):
    return [x for own in found for x in leaves(own)] if isinstance(found, tuple) else [found]


def evaluated(line, place):
    return leaves(eval(line, {"np": np, **{name: place(x) for name, x in data().items()}}))


@pytest.mark.parametrize("line", LINES)
def test_it_matches_numpy(mesh, line):
    for ours, theirs in zip(evaluated(line, sk.asarray), evaluated(line, np.array), strict=True):
        scale = np.nanmax(abs(theirs), initial=0)
        tolerance = 1e-5 if theirs.dtype in ("f4", "c8") else 1e-8 if "years" in line else 1e-10
        np.testing.assert_allclose(ours.to_numpy(), theirs, 0, tolerance * scale, strict=True)


@pytest.mark.long
def test_fusion_changes_no_bit():
    found = []
    for fuse in (True, False):
        with sk.Mesh((2, 2), shard_above=0, fuse=fuse):
            results = [x for line in LINES for x in evaluated(line, lambda x: sk.asarray(x) * 1)]
            found.append([x.to_numpy().tobytes() for x in results])
    assert found[0] == found[1]
