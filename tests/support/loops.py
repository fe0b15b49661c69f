"""Workers use NumPy until a loop has been compiled, so a short test would seldom meet one."""

import contextlib
import time
from collections.abc import Iterator
from typing import Any

import skerry as sk
from skerry.plan.steps import Task
from skerry.worker.loops import cache
from skerry.worker.stages import forms, passes, sweeps, untiled

_find, _WORTH_A_THREAD, _MOST_TILES = cache.find, forms.WORTH_A_THREAD, untiled.MOST_TILES
_SIZES = forms.WORTH_COMPILING, forms.WORTH_SWEEPING, sweeps.WINDOW_BYTES, sweeps.LEAST_STRIP
_STENCILS = forms.WIDE_TILES, passes.LONG_STENCIL


@contextlib.contextmanager
def compiled_loops(mesh: sk.Mesh, always: bool, small: bool = True) -> Iterator[None]:
    """Have the workers wait for each compiled loop, or else never use one."""
    with mesh._program.lock:
        mesh._program.ask(_CHOOSE, (), (always, small))
        try:
            yield
        finally:
            with contextlib.suppress(sk.MeshError):
                mesh._program.ask(_CHOOSE, (), (None, False))


def _choose(worker: Any, _: object, always: bool | None, small: bool) -> None:
    cache.find = {True: _wait_for, False: lambda _: None, None: _find}[always]
    # Arrays are small in tests, so they would not be worth compiling for, or fill a window.
    sizes = _SIZES if not always else (0, 0, 64, 2) if small else (0, 0, *_SIZES[2:])
    forms.WORTH_COMPILING, forms.WORTH_SWEEPING, sweeps.WINDOW_BYTES, sweeps.LEAST_STRIP = sizes
    forms.WIDE_TILES, passes.LONG_STENCIL = (1, 2) if always and small else _STENCILS
    untiled.MOST_TILES = _MOST_TILES if always is None else 0
    forms.form.cache_clear()  # a form remembers the loops that it has found
    forms.wide.cache_clear()


@contextlib.contextmanager
def threads(mesh: sk.Mesh, count: int) -> Iterator[None]:
    """Have each worker share a stage's tiles among so many threads, however few the tiles are."""
    mesh._program.ask(_SHARE, (), (count,))
    try:
        yield
    finally:
        with contextlib.suppress(sk.MeshError):
            mesh._program.ask(_SHARE, (), (1,))


def _share(worker: Any, _: object, count: int) -> None:
    worker.cores, forms.WORTH_A_THREAD = count, 1 if count > 1 else _WORTH_A_THREAD
    forms.form.cache_clear()


def _wait_for(wanted: cache.Request) -> cache.Loop | None:
    give_up = time.monotonic() + 60
    while (loop := _find(wanted)) is None and cache._caches:
        assert time.monotonic() < give_up, f"{wanted} was not compiled"
        time.sleep(0.002)
    return loop


_CHOOSE, _SHARE = Task(_choose, replies=True), Task(_share, replies=True)
