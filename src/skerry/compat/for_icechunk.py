"""Icechunk's `to_icechunk` would gather any array that is not Dask's."""

from functools import partial
from typing import Any

from skerry.api.adapters import writing
from skerry.api.adapters.wrapping import Function, setting, wraps
from skerry.api.array import Array


@wraps("icechunk.xarray:LazyArrayWriter.add")
def _add(original: Function, self: Any, source: Any, target: Any, region: Any = None) -> None:
    if isinstance(source, Array):
        return writing.store(source, target, regions=tuple(region or ()))
    return original(self, source, target, region)


@wraps("icechunk.xarray:to_icechunk")
def _to_icechunk(original: Function, obj: Any, session: Any, **options: Any) -> None:
    call = original if session.has_uncommitted_changes else partial(_once, original)
    call(obj, session, **options)


_once = setting(writing.writing_once)
