import glob
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from skerry.io.store.locations import open_store
from skerry.io.store.repair import inspect

SHAPE = (301, 703)  # several chunks for each of a few workers


def field(seed: int, shape: tuple[int, ...] = SHAPE) -> np.ndarray:
    return np.random.default_rng(seed).normal(size=shape)


def same_bits(got: object, want: np.ndarray) -> bool:
    got = got.to_numpy()
    return (got.shape, got.dtype, got.tobytes()) == (want.shape, want.dtype, want.tobytes())


def _matching(root: Path, pattern: str) -> list[Path]:
    """Unlike `Path.glob`, it bears folders that are removed while it looks."""
    names = glob.glob(pattern, root_dir=root, recursive=True, include_hidden=True)
    return sorted(root / name for name in names)


def chunk_files(folder: Path) -> list[Path]:
    return _matching(folder, "**/versions/*/*/c*")


def version_folders(root: Path) -> set[str]:
    return {path.name for path in _matching(root, "**/versions/*")}


def is_whole(root: Path, but: str = "") -> bool:
    """Whether every chunk has two sound copies, and every disk votes `but` one. It only reads."""
    with open_store(root, 2, idle=True).catalog() as catalog:
        view = catalog.view()
        healths = [inspect(catalog, version, deep=True) for version in catalog.versions()]
        choices = sorted(view.voter_states), sorted(view.voter_states.keys() - {but})
        return any(map(view.is_ready, choices)) and not any(health.short for health in healths)


def eventually(condition: Callable[[], bool], seconds: float = 60.0) -> None:
    give_up = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < give_up, "it never came true"
        time.sleep(0.1)
