"""Work that is large or regular enough to take the scheduler's and the compiler's special paths.

Bugs that were planted in those paths showed that the other jobs never reached them.
"""

import contextlib
import functools
import os
import random
from pathlib import Path
from typing import Any

import numpy as np
import zarr

import skerry as sk
from tests.chaos import jobs, spilling
from tests.chaos.jobs import Found

_PRIME = 1_000_003
_ARCHIVE, _CHUNKS = (12, 600, 650), (2, 50, 65)
_LONG = 8000, 1000
_STATISTICS = (
    lambda xp, x: xp.max(xp.abs(x * 12 - xp.sum(x, axis=0)), axis=0),
    lambda xp, x: xp.sum(x * 12 > xp.sum(x, axis=0), axis=0),
    lambda xp, x: xp.sum((x - xp.min(x, axis=0)) % 1009, axis=0),
)


def _smoothed(xp: Any, x: Any) -> Any:
    """It overflows, as NumPy's does."""
    return xp.roll(x, 1, axis=0) + xp.roll(x, -1, axis=0) * 3 + xp.roll(x, 1, axis=1)


def _diffused(xp: Any, workers: int) -> str:
    x = xp.cumsum(jobs.pattern(xp, 1, (workers * 2000 + 3, 512)), axis=1)
    for _ in range(12):
        x = _smoothed(xp, _smoothed(xp, x))
        if xp is sk:
            x.mesh.wait()
    return spilling.totals(xp, x.T.redistribute(x.placements) if xp is sk else x.T)


_by_numpy = functools.cache(functools.partial(_diffused, np))


def diffuse(mesh: sk.Mesh, found: Found) -> None:
    """Chained stencils over their own operand, until they are compiled and swept. Then a transpose
    of rows whose length is a power of two."""
    found["got"], found["want"] = _diffused(sk, mesh.size), _by_numpy(mesh.size)


def _planes(xp: Any, workers: int) -> str:
    x = xp.reshape(jobs.pattern(xp, 1, (48 * 9 * workers, 6000)), (48, -1, 6000))
    x = x.redistribute((sk.Shard(1),) * 2) if xp is sk else x
    for turn in range(10):
        x = xp.roll(x, 1, axis=1) * 3 + xp.roll(x, -1, axis=1) + x if turn % 2 else x * x + 1
        if xp is sk:
            x.mesh.wait()
    return spilling.totals(xp, xp.sum(x, axis=0), xp.sum(x, axis=2))


_planes_by_numpy = functools.cache(functools.partial(_planes, np))


def hide_halos(mesh: sk.Mesh, found: Found) -> None:
    """Each is of 4.6 MB, and so travels while the tiles run, or earlier."""
    found["got"], found["want"] = _planes(sk, mesh.size), _planes_by_numpy(mesh.size)


def _archive() -> np.ndarray:
    return np.arange(np.prod(_ARCHIVE)).reshape(_ARCHIVE) ** 2 % _PRIME


def make_archive(path: Path) -> None:
    if not (path / "zarr.json").exists():
        zarr.create_array(path, data=_archive(), chunks=_CHUNKS)


@functools.cache
def _expected(number: int) -> str:
    return jobs.digest({"": _STATISTICS[number](np, _archive())})


def statistic(mesh: sk.Mesh, found: Found, path: str, seed: int) -> None:
    """Two passes over time. Under the least memory limit, some go a panel of the map at a time."""
    rng = random.Random(seed)
    placements = sk.Shard(0), rng.choice([sk.Shard(0), sk.Replicate()])
    x = sk.open_zarr(path, placements=placements)
    number = rng.randrange(len(_STATISTICS))
    found["got"], found["want"] = jobs.digest({"": _STATISTICS[number](sk, x)}), _expected(number)


def _looked_at(xp: Any, workers: int) -> str:
    x, seen = jobs.pattern(xp, 1, (workers * 300, 400)), []
    for _ in range(20):
        x = _smoothed(xp, x)
        if xp is sk:
            seen.append(
                int(sk.apply_gufunc(lambda a: a % 7, "()->()", x, output_dtypes=x.dtype).sum())
            )
        else:
            seen.append(int((x % 7).sum()))
    return f"{seen} {spilling.totals(xp, x)}"


_looked_at_by_numpy = functools.cache(functools.partial(_looked_at, np))


def beside_a_function(mesh: sk.Mesh, found: Found) -> None:
    """Each turn reads a figure that comes from a pure function, and drops its result."""
    before = mesh.recovery_counts["successors"]
    found["got"], found["want"] = _looked_at(sk, mesh.size), _looked_at_by_numpy(mesh.size)
    if mesh._declared.is_pure and mesh.recovery_counts["successors"] > before:
        found["paths"] = ["successors beside pure functions"]


def _maps(xp: Any) -> list[Any]:
    return [jobs.pattern(xp, k, (730, 730)) for k in range(6)]


_maps_by_numpy = functools.cache(lambda: spilling.totals(np, *_maps(np)))


def many_arrays(mesh: sk.Mesh, found: Found) -> None:
    """Arrays that are too large for the driver come back from one checkpoint."""
    maps = _maps(sk)
    if mesh.release():
        sources = [x for own in maps for x in own._get().node.sources if x.discard and x.pin]
        is_shared = len({x.pin.version.folder for x in sources}) < len(sources)
        is_joined = any(x.starts is not None for x in sources)
        found["paths"] = ["shared checkpoints"] * is_shared + ["joined checkpoints"] * is_joined
    found["got"], found["want"] = spilling.totals(sk, *maps), _maps_by_numpy()


def long_write(mesh: sk.Mesh, found: Found, path: str, seed: int) -> None:
    """Write one array over the last. If a killed driver began it, its chunks are taken over, which
    shows as a read of their files."""
    with contextlib.ExitStack() as stack:
        left = []
        for chunk in Path(path).glob("*skerry-*/c/*/0"):
            with contextlib.suppress(OSError):  # Any writer may clear it away.
                left.append(fd := stack.enter_context(chunk.open("rb")).fileno())
                os.utime(fd, ns=(0, os.fstat(fd).st_mtime_ns))
        options = {"chunks": (40, _LONG[1]), "compressors": zarr.codecs.ZstdCodec(level=12)}
        sk.to_zarr(jobs.pattern(sk, seed, _LONG), path, overwrite=True, **options)
        found["paths"] = ["resumed writes"] * any(os.fstat(fd).st_atime for fd in left)
    found["got"] = jobs.digest({"": zarr.open_array(path, mode="r")[...]})
    found["want"] = jobs.digest({"": jobs.pattern(np, seed, _LONG)})
