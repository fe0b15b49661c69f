"""Icechunk's `to_icechunk` would gather any array that is not Dask's."""

from functools import partial
from typing import Any

from skerry.api.array import Array
from skerry.driver import dry_run
from skerry.integrations import writing
from skerry.integrations.wrapping import Function, array_in, setting, wraps
from skerry.integrations.xarray.dry_writing import plan_reading


@wraps("icechunk.xarray:LazyArrayWriter.add")
def _add(original: Function, self: Any, source: Any, target: Any, region: Any = None) -> None:
    if isinstance(source, Array):
        return writing.store(source, target, regions=tuple(region or ()))
    return original(self, source, target, region)


@wraps("icechunk.xarray:to_icechunk")
def _to_icechunk(original: Function, obj: Any, session: Any, **options: Any) -> None:
    variables = obj.variables.values() if hasattr(type(obj), "variables") else [obj]
    arrays = [x for own in variables if (x := array_in([own])) is not None]
    if dry_run.here():  # It stops here, before the metadata is written.
        plan_reading(arrays)
    call = original if session.has_uncommitted_changes else partial(_once, original)
    with writing.writing_from({x._program for x in arrays}):
        call(obj, session, **options)


_once = setting(writing.writing_once)
