import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from skerry.io.store.places import open_store
from skerry.io.store.repair import inspect

SHAPE = (301, 703)  # several chunks for each of a few workers


def field(seed: int, shape: tuple[int, ...] = SHAPE) -> np.ndarray:
    return np.random.default_rng(seed).normal(size=shape)


def same_bits(got: object, want: np.ndarray) -> bool:
    got = got.to_numpy()
    return (got.shape, got.dtype, got.tobytes()) == (want.shape, want.dtype, want.tobytes())


def chunk_files(folder: Path) -> list[Path]:
    return sorted(folder.glob("**/versions/*/*/c*"))


def version_folders(root: Path) -> set[str]:
    return {path.name for path in root.glob("**/versions/*")}


def is_whole(root: Path) -> bool:
    """Whether every chunk has two sound copies, and every disk votes. It changes nothing."""
    with open_store(root, 2, idle=True).catalog() as catalog:
        view = catalog.view()
        healths = [inspect(catalog, version, deep=True) for version in catalog.versions()]
        return view.is_ready(sorted(view.seats)) and not any(health.short for health in healths)


def eventually(condition: Callable[[], bool], seconds: float = 60.0) -> None:
    give_up = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < give_up, "it never came true"
        time.sleep(0.1)
