"""Dask fills its variables of one of our Zarr templates in staged writes, as our workers do
theirs."""

from collections.abc import Callable, Sequence
from typing import Any

from skerry.api.files import ranges_of
from skerry.api.wrappers import is_dasks
from skerry.driver import dry_run
from skerry.io.formats.zarr import filters


def fill_by(fill: Callable[..., None], jobs: Sequence[tuple[Any, Any, Any]]) -> None:
    """`jobs` has each source, ours or Dask's, with its target and region."""
    ours = [x for source, x, _ in jobs if not is_dasks(source) and hasattr(x, "store_path")]
    if not ours or dry_run.here():
        return fill()
    from skerry.io.formats.zarr.publish.transaction import MetadataLast

    if not isinstance(template := ours[0].store, MetadataLast):
        return fill()
    theirs = [(x, getattr(to, "array", to), region) for x, to, region in jobs if is_dasks(x)]
    with (attempt := MetadataLast(theirs[0][1].store)).abandoned_on_error():
        staged_writes = []
        for x, array, region in theirs:
            ranges = ranges_of(region or (slice(None),) * x.ndim, x.shape, array)
            staged_write = attempt.stage(array, ranges)
            staged_writes.append(
                filters.Guarded(staged_write) if filters.has_filters(staged_write) else staged_write
            )
        template.check_template()
        fill(staged_writes=staged_writes)
        attempt.fills = [template]
        attempt.commit()
    template.awaits_dask = False
    return template.note_filled()
