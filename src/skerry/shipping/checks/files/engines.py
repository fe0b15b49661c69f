"""Holding an engine of xarray's to the files of its opening, as a function is to its call's."""

import contextlib
import threading
from collections.abc import Iterator

from skerry import booting
from skerry.errors import StoreError
from skerry.shipping.checks.files import watcher
from skerry.shipping.checks.files.history import History
from skerry.shipping.checks.files.moment import Moment
from skerry.system import borrowed_threads

_NUMBER = 2**62  # in place of an application's
_MOST_KEPT = 1024  # histories. An engine may keep a file open from one read to the next.
_histories: dict[int, History] = {}  # by the marks of their moments, with the latest last
_lock = threading.Lock()


@contextlib.contextmanager
def unchanged_since(opening: Moment | None, name: str) -> Iterator[None]:
    """For a worker's read through an engine. Raise if it uses a file that has changed."""
    with _lock if opening else contextlib.nullcontext():
        if not (opening and booting.is_worker and (files := watcher.current())):
            yield
            return
        history = _histories[opening.mark] = _histories.pop(opening.mark, History(opening))
        if len(_histories) > _MOST_KEPT:
            del _histories[next(iter(_histories))]
        with borrowed_threads.turn_of("engine"):
            files.begin(_NUMBER)
            try:
                yield
            finally:
                if path := history.changed([(files.end(), 0)], None):
                    raise StoreError(
                        f"{name} needs {path}, which has changed since it was opened. Open it "
                        f"again, or pass unchanging=True if its values are steady"
                    )
