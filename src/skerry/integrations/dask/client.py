"""Opening files beside a Dask `Client`, as `open_mfdataset(parallel=True)` does in its workers.

Only the driver can use its mesh. So such a file joins the mesh as it arrives there.
"""

import sys
import traceback
from typing import Any, NoReturn

from numpy.lib.mixins import NDArrayOperatorsMixin
from xarray.core import indexing
from xarray.namedarray.parallelcompat import guess_chunkmanager

from skerry.driver.program import sites
from skerry.integrations.xarray import layers, records


def _is_dask_worker() -> bool:
    """A worker that is only a thread of the client's process does not count."""
    workers = sys.modules["distributed"].Worker._instances if sys.modules.get("distributed") else ()
    return any("inproc" not in worker.address for worker in workers)


def opens_for_a_client() -> bool:
    """Whether this is a task of a library's, such as `open_mfdataset`'s, and not of the user's."""
    files = (frame.f_code.co_filename for frame, _ in traceback.walk_stack(sys._getframe(1)))
    is_for_the_user = sites.frame_that_waits.get() is not None
    return _is_dask_worker() and not is_for_the_user and all(map(sites.is_library, files))


def _refuse(*args: Any, **kwargs: Any) -> NoReturn:
    raise TypeError(
        "this array is on its way from one of Dask's workers to the mesh, and can only be "
        "selected from. Compute with it once the files are open, or pass parallel=False"
    )


class File(indexing.ExplicitlyIndexedNDArrayMixin):
    """The arguments of a `from_array` that is yet to be called."""

    __getitem__ = _oindex_get = _vindex_get = get_duck_array = _refuse

    def __init__(self, array: Any, chunks: Any, options: dict[str, Any]) -> None:
        self.array, self.chunks_asked, self.options = array, chunks, options


class Selection(indexing.LazilyIndexedArray, NDArrayOperatorsMixin):
    """Part of a `File`. It becomes one of our arrays when the client unpickles it."""

    __array__ = __array_function__ = __array_ufunc__ = _refuse

    def get_duck_array(self) -> Any:
        """Dask asks each variable for its data, only to learn its size."""
        return self

    def __reduce__(self) -> Any:
        record = records.record_of(layers.innermost(self.array.array))
        return _arrive, (self.array, self.key, record)


def _arrive(file: File, key: Any, record: records.Record) -> Any:
    records.attach(layers.handle_of(layers.innermost(file.array)), record)
    if _is_dask_worker():
        return Selection(file, key)
    whole = guess_chunkmanager("skerry").from_array(file.array, file.chunks_asked, **file.options)
    return indexing.apply_indexer(indexing.as_indexable(whole), key)
