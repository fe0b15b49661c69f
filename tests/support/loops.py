"""Workers use NumPy until a loop has been compiled, so a short test would seldom meet one."""

import contextlib
import time
from collections.abc import Iterator
from typing import Any

import skerry as sk
from skerry.plan.steps import Task
from skerry.worker.loops import cache
from skerry.worker.stages import forms, sweeps

_find = cache.find
_SIZES = forms.WORTH_COMPILING, forms.WORTH_SWEEPING, sweeps.WINDOW_BYTES, sweeps.LEAST_STRIP


@contextlib.contextmanager
def compiled_loops(mesh: sk.Mesh, always: bool) -> Iterator[None]:
    """Have the workers wait for each compiled loop, or else never use one."""
    with mesh._program.lock:
        mesh._program.ask(_CHOOSE, (), (always,))
        try:
            yield
        finally:
            with contextlib.suppress(sk.MeshError):
                mesh._program.ask(_CHOOSE, (), (None,))


def _choose(worker: Any, _: object, always: bool | None) -> None:
    cache.find = {True: _wait_for, False: lambda _: None, None: _find}[always]
    # Arrays are small in tests, so they would not be worth compiling for, or fill a window.
    sizes = (0, 0, 64, 2) if always else _SIZES
    forms.WORTH_COMPILING, forms.WORTH_SWEEPING, sweeps.WINDOW_BYTES, sweeps.LEAST_STRIP = sizes
    forms.form.cache_clear()  # a form remembers the loops that it has found


def _wait_for(wanted: cache.Request) -> cache.Loop | None:
    give_up = time.monotonic() + 60
    while (loop := _find(wanted)) is None and cache._caches:
        assert time.monotonic() < give_up, f"{wanted} was not compiled"
        time.sleep(0.002)
    return loop


_CHOOSE = Task(_choose, replies=True)
