"""Writing a Zarr file from another, and what the zarr package then finds in the target.

A write's seed decides all about it, so its target can be looked at even if its driver has died.
"""

import random
import shutil
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import xarray
import zarr

import skerry as sk

WAYS = "new", "overwrite", "xarray new", "xarray r+"
_SHAPE, _DIMS = (72, 110, 130), ("time", "y", "x")
_CHUNKS = (3, 110, 130), (12, 40, 130), (72, 20, 30)  # maps, blocks and time series
_OLD = -(2**62)  # no analysis gives this, and it is not the fill value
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

    @property
    def source(self) -> Path:
        """Sources are shared and never change, since a recovery may have to read them again."""
        return Path(self.folder, f"source-{self.seed % len(_CHUNKS)}-{self.damage}.zarr")

    @property
    def target(self) -> Path:
        return Path(self.folder, f"target-{self.seed}.zarr")

    @property
    def chunks(self) -> tuple[int, ...]:
        return random.Random(self.seed).choice(_CHUNKS)

    def analysis(self, xp: Any, x: Any) -> Any:
        return _ANALYSES[self.seed % len(_ANALYSES)](xp, x) + self.seed

    def prepare(self) -> None:
        if not self.source.exists():
            draft = self.target.with_suffix(".source")
            codecs = zarr.codecs.Crc32cCodec() if self.damage == "flipped" else "auto"
            _create(draft, _data(), _CHUNKS[self.seed % len(_CHUNKS)], compressors=codecs)
            if self.damage:
                chunk = random.Random(self.seed).choice(sorted(draft.glob("sst/c/*/*/*")))
                content = bytearray(chunk.read_bytes())
                content[len(content) // 2] ^= 1
                chunk.write_bytes(content if self.damage == "flipped" else content[:-40])
            try:
                draft.rename(self.source)
            except OSError:  # another driver was quicker
                shutil.rmtree(draft)
        if "new" not in self.way:
            _create(self.target, np.full(_SHAPE, _OLD), self.chunks)

    def run(self) -> None:
        result = self.analysis(sk, sk.open_zarr(self.source, "sst"))
        if "xarray" not in self.way:
            sk.to_zarr(result, self.target / "sst", chunks=self.chunks, overwrite=self.way != "new")
            return
        dataset = xarray.Dataset({"sst": (_DIMS, result)})
        if self.way == "xarray r+":
            dataset.to_zarr(self.target, mode="r+", consolidated=False)
        else:
            encoding = {"sst": {"chunks": self.chunks}}
            dataset.to_zarr(self.target, encoding=encoding, consolidated=False, safe_chunks=False)

    def look(self) -> dict[str, Any]:
        """`holds` says which kinds of element the target has, and is None if it does not open."""
        drafts = [path.parent for path in self.target.glob("sst/.skerry-draft-*/zarr.json")]
        holds = [self._holds(path) for path in (self.target / "sst", *drafts)]
        return {"seed": self.seed, "holds": holds[0], "has_whole_draft": ["right"] in holds[1:]}

    def _holds(self, path: Path) -> list[str] | None:
        try:
            array = zarr.open_array(path, mode="r")
        except FileNotFoundError:
            return None
        try:
            written = array[...]
        except (ValueError, RuntimeError):
            return ["unreadable"]
        is_old, is_right = written == _OLD, written == self.analysis(np, _data())
        kinds = {"old": is_old, "right": is_right, "wrong": ~(is_old | is_right)}
        return [kind for kind, where in kinds.items() if where.any()]


def write_file(mesh: sk.Mesh, found: dict[str, Any], **arguments: Any) -> None:
    write = Write(**arguments)
    try:
        write.run()
    except sk.StoreError as error:
        if not (write.damage and write.source.name in str(error)):
            raise
        found["saw_damage"] = True


def _data() -> np.ndarray:
    return np.arange(np.prod(_SHAPE)).reshape(_SHAPE) * 7919 + 1


def _create(path: Path, data: np.ndarray, chunks: tuple[int, ...], **options: Any) -> None:
    zarr.create_array(path, name="sst", data=data, chunks=chunks, dimension_names=_DIMS, **options)
