"""Dask fills its variables of one of our Zarr templates in drafts, as our workers do theirs."""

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
        drafts = []
        for x, array, region in theirs:
            ranges = ranges_of(region or (slice(None),) * x.ndim, x.shape, array)
            draft = attempt.stage(array, ranges)
            drafts.append(filters.Guarded(draft) if filters.has_filters(draft) else draft)
        template.check_template()
        fill(drafts=drafts)
        attempt.fills = [template]
        attempt.commit()
    template.awaits_dask = False
    return template.note_filled()
