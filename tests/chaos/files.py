"""Writing a file from a Zarr file, and what the zarr or netCDF4 package then finds in the target.

A write's seed decides all about it, so its target can be looked at even if its driver has died.
"""

import contextlib
import errno
import os
import random
import shutil
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import netCDF4
import numpy as np
import xarray
import zarr

import skerry as sk

# These keep a second copy of the metadata, and the target is looked at through both.
_CONSOLIDATED = "new in a group", "xarray new consolidated", "xarray append", "xarray w"
WAYS = "new", "overwrite", "xarray new", "xarray r+", *_CONSOLIDATED
WAYS += "netcdf new", "netcdf w", "netcdf a"
_SHAPE, _DIMS = (72, 110, 130), ("time", "y", "x")
_CHUNKS = (3, 110, 130), (12, 40, 130), (72, 20, 30)  # maps, blocks and time series
_WIDE, _WIDE_CHUNKS = (36, 200, 390), (6, 25, 65)
_BEFORE = 30  # maps that are there before an append. That ends within most chunks
_MARK = "changed"  # a file in a source that has been changed
_OLD = -(2**62)  # no analysis gives this, and it is not the fill value
_FIRST_RECEIPTS = 150  # bytes. Those of one block take fewer.
_ANALYSES = (
    lambda xp, x: x * 3,
    lambda xp, x: x - xp.sum(x, axis=0),
    lambda xp, x: xp.roll(x, 1, axis=0) + xp.roll(x, -1, axis=1),
    lambda xp, x: xp.cumsum(x, axis=0),
    lambda xp, x: x[::-1] - xp.max(x, axis=2, keepdims=True),
)


class Write(NamedTuple):
    folder: str
    seed: int
    way: str
    damage: str | None  # to one chunk of the source
    change: str | None = None  # to one chunk of the source, while the write is under way
    room: int | None = None  # the bytes that are free on the target's disk
    is_wide: bool = False  # under the least memory limit, it may then go a panel at a time

    @property
    def source(self) -> Path:
        return self.target.with_suffix(".changing") if self.change else self._original

    @property
    def _original(self) -> Path:
        """Sources are shared and never change, since a recovery may have to read them again."""
        return Path(self.folder, f"source-{self._source_chunks[0]}-{self.damage}.zarr")

    @property
    def _source_chunks(self) -> tuple[int, ...]:
        return _WIDE_CHUNKS if self.is_wide else _CHUNKS[self.seed % len(_CHUNKS)]

    @property
    def _shape(self) -> tuple[int, ...]:
        return _WIDE if self.is_wide else _SHAPE

    @property
    def target(self) -> Path:
        disk = f"disk-{self.seed}" if self.room else ""
        return Path(self.folder, disk, f"target-{self.seed}.zarr")

    @property
    def chunks(self) -> tuple[int, ...]:
        return _WIDE_CHUNKS if self.is_wide else random.Random(self.seed).choice(_CHUNKS)

    def analysis(self, xp: Any, x: Any) -> Any:
        return _ANALYSES[self.seed % len(_ANALYSES)](xp, x) + self.seed

    def prepare(self) -> None:
        if not self._original.exists():
            staged_write = Path(self.folder, f"draft-{self.seed}")
            codecs = zarr.codecs.Crc32cCodec() if self.damage == "flipped" else "auto"
            _create(staged_write, _data(self._shape), self._source_chunks, compressors=codecs)
            if self.damage:
                chunk = random.Random(self.seed).choice(sorted(staged_write.glob("sst/c/*/*/*")))
                content = bytearray(chunk.read_bytes())
                content[len(content) // 2] ^= 1
                chunk.write_bytes(content if self.damage == "flipped" else content[:-40])
            try:
                staged_write.rename(self._original)
            except OSError:  # another driver was quicker
                shutil.rmtree(staged_write)
        if self.change:
            shutil.copytree(self._original, self.source)
        if self.room:
            (disk := self.target.parent).mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-osize=64M", "x", disk], check=True)
        self._prepare_target()
        if self.room:
            size = shutil.disk_usage(disk).used + self.room
            subprocess.run(["mount", f"-oremount,size={size}", disk], check=True)

    def make_room(self) -> None:
        """Put an ordinary folder, with the same files, in the place of the small disk. A worker
        that was paused or cut off may still be writing there."""
        if self.room:
            disk, copy = self.target.parent, self.target.parent.with_suffix(".copy")
            subprocess.run(["cp", "-a", disk, copy], capture_output=True)
            subprocess.run(["umount", "--lazy", disk], check=True)
            subprocess.run(["cp", "-aln", f"{copy}/.", disk], capture_output=True)
            shutil.rmtree(copy)

    def _prepare_target(self) -> None:
        old = np.full(self._shape, _OLD)
        if self.way == "new in a group":
            zarr.create_array(self.target, name="other", data=np.arange(3))
        if "netcdf" in self.way:
            self.target.mkdir()
        if self.way in ("netcdf w", "netcdf a"):
            with netCDF4.Dataset(self.target / "sst.nc", "w") as file:
                for dim, length in zip(_DIMS, self._shape, strict=True):
                    file.createDimension(dim, length)
                file.createVariable("sst", "i8", _DIMS)[...] = old
        elif "new" not in self.way:
            _create(self.target, old[:_BEFORE] if "append" in self.way else old, self.chunks)
        if self.way in _CONSOLIDATED and self.target.exists():
            zarr.consolidate_metadata(self.target)

    def run(self) -> None:
        second = sk.Shard(0) if self.seed % 2 else sk.Replicate()
        placements = (sk.Shard(0), second) if self.is_wide else None
        result = self.analysis(sk, sk.open_zarr(self.source, "sst", placements=placements))
        with self._changing() if self.change else contextlib.nullcontext():
            self._write(result)

    def _write(self, result: sk.Array) -> None:
        way, target = self.way, self.target
        if way == "new in a group":
            sk.to_zarr(result, target, "sst", chunks=self.chunks)
            return
        if way in ("new", "overwrite"):
            sk.to_zarr(result, target / "sst", chunks=self.chunks, overwrite=way != "new")
            return
        dataset = xarray.Dataset({"sst": (_DIMS, result)})
        if way == "xarray r+":
            dataset.to_zarr(target, mode="r+", consolidated=False)
        elif way == "xarray append":
            dataset.to_zarr(target, append_dim="time", safe_chunks=False)
        elif "xarray" in way:
            options = {"encoding": {"sst": {"chunks": self.chunks}}, "safe_chunks": False}
            options |= {"mode": "w"} if way == "xarray w" else {}
            dataset.to_zarr(target, consolidated=way in _CONSOLIDATED, **options)
        elif way == "netcdf a":
            dataset.to_netcdf(target / "sst.nc", "a", engine="netcdf4")
        else:  # The driver writes what is compressed, and the workers write the rest.
            encoding = {"sst": {"zlib": self.seed % 7 < 2, "complevel": 1}}
            dataset.to_netcdf(target / "sst.nc", engine="netcdf4", encoding=encoding)

    @contextlib.contextmanager
    def _changing(self) -> Iterator[None]:
        """A chunk goes, or becomes another sound one, so that decoding it finds nothing amiss."""
        rng = random.Random(self.seed)
        chunk, other = rng.sample(sorted(self.source.glob("sst/c/*/*/*")), 2)

        def harm() -> None:
            (self.source / _MARK).touch()
            if self.change == "rewritten":
                chunk.write_bytes(other.read_bytes())
            else:
                chunk.unlink()

        (timer := threading.Timer(rng.uniform(0, 0.15), harm)).start()
        try:
            yield
        finally:
            timer.cancel()

    def looks(self) -> Iterator[dict[str, Any]]:
        """`holds` says which kinds of element the target has, and is None if it does not open."""
        staged_writes = [path.parent for path in self.target.glob("sst/skerry-new-*/zarr.json")]
        staged_writes += self.target.glob("skerry-new-*/sst")
        has_whole_staged_write = any(
            self._holds(_open(path)) == ["right"] for path in staged_writes
        )
        poll = {"seed": self.seed, "has_whole_staged_write": has_whole_staged_write}
        if "netcdf" in self.way:
            yield poll | {"holds": self._holds_in_netcdf(self.target / "sst.nc")}
        else:
            yield poll | {"holds": self._holds(_open(self.target / "sst"))}
        if self.way in _CONSOLIDATED:
            yield poll | {"holds": self._holds(_listed(self.target)), "is_consolidated": True}

    def _holds_in_netcdf(self, path: Path) -> list[str] | None:
        if not path.exists():
            return None
        try:
            with netCDF4.Dataset(path) as file:
                file.set_auto_mask(False)
                return self._holds(file["sst"])
        except (OSError, IndexError):
            return ["unreadable"]

    def _holds(self, array: Any) -> list[str] | None:
        if array is None:
            return None
        try:
            written = array[...]
        except (ValueError, RuntimeError):
            return ["unreadable"]
        if "append" in self.way:
            before, written = written[:_BEFORE], written[_BEFORE:]
            if len(before) < _BEFORE or (before != _OLD).any():
                return ["wrong"]
            if not len(written):
                return ["old"]
        if written.shape != self._shape:
            return ["wrong"]
        is_old, is_right = written == _OLD, written == self.analysis(np, _data(self._shape))
        is_old &= "append" not in self.way
        kinds = {"old": is_old, "right": is_right, "wrong": ~(is_old | is_right)}
        return [kind for kind, where in kinds.items() if where.any()]


def _open(path: Path) -> zarr.Array | None:
    with contextlib.suppress(FileNotFoundError):
        return zarr.open_array(path, mode="r")
    return None


def _listed(group: Path) -> zarr.Array | None:
    """The array as its group's consolidated metadata has it."""
    with contextlib.suppress(FileNotFoundError, KeyError, ValueError):
        return zarr.open_consolidated(group, mode="r")["sst"]
    return None


def write_file(mesh: sk.Mesh, found: dict[str, Any], **arguments: Any) -> None:
    write = Write(**arguments)
    try:
        write.run()
    except (OSError, RuntimeError) as error:
        if not _is_explained(write, error):
            raise
        found |= {"saw_damage": True, "message": repr(error)[:300]}


def could_resume(path: Path) -> bool:
    """Whether a worker of `analyses.long_write` has receipts for more than its first block, which
    a rerun computes in any case."""
    with contextlib.suppress(FileNotFoundError):  # A write that ends removes them.
        return any(x.stat().st_size > _FIRST_RECEIPTS for x in path.glob("*/*receipts/*"))
    return False


def _is_explained(write: Write, error: Exception) -> bool:
    """xarray's own part of a write raises what it would with NumPy's arrays."""
    if isinstance(error, sk.MeshError):
        return False
    if write.room:
        return os.strerror(errno.ENOSPC) in str(error) or "NetCDF: HDF error" in str(error)
    is_harmed = write.damage or (write.source / _MARK).exists()
    return bool(is_harmed) and isinstance(error, sk.StoreError) and write.source.name in str(error)


def _data(shape: tuple[int, ...]) -> np.ndarray:
    return np.arange(np.prod(shape)).reshape(shape) * 7919 + 1


def _create(path: Path, data: np.ndarray, chunks: tuple[int, ...], **options: Any) -> None:
    zarr.create_array(path, name="sst", data=data, chunks=chunks, dimension_names=_DIMS, **options)
