"""The backends that have been chosen for SciPy's Fourier transforms, which it keeps in C++."""

import contextlib
import importlib
from typing import Any

from skerry.shipping.pickling.owners import attributes_of

CACHE = "__ua_cache__"  # SciPy keeps this on a backend, and it cannot be pickled.
_DISPATCHER = "scipy._lib.uarray"


def chosen() -> Any:
    """On the driver. None if SciPy's own is the only one."""
    get_state = attributes_of(_DISPATCHER).get("get_state")
    own = attributes_of("scipy.fft._backend").get("_ScipyBackend")
    if not (get_state and own):
        return None
    of_process, of_thread, _ = state = get_state()._pickle()
    is_default = all(x[0] is own and not registered for x, registered, _ in of_process.values())
    return None if is_default and not any(map(any, of_thread.values())) else state


def use(state: Any, undo: contextlib.ExitStack) -> None:
    importlib.import_module("scipy.fft")  # This would otherwise put SciPy's own back later.
    dispatcher = importlib.import_module(_DISPATCHER)
    undo.callback(_use_in_all_threads, dispatcher, dispatcher.get_state()._pickle())
    _use_in_all_threads(dispatcher, state)
    undo.enter_context(dispatcher.set_state(dispatcher.get_state()._unpickle(*state)))


def _use_in_all_threads(dispatcher: Any, state: Any) -> None:
    for domain, ((backend, coerce, only), registered, try_last) in state[0].items():
        dispatcher.clear_backends(domain, registered=True, globals=True)
        if backend is not None:
            dispatcher.set_global_backend(backend, coerce, only, try_last=try_last)
        for other in registered:
            dispatcher.register_backend(other)
