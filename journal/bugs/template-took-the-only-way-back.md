# A template deleted the only way back to the values that were to fill it

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

A job computed new values from a Zarr store, and wrote them back with `to_zarr(mode="w", compute=False)`. A worker was lost before the fill, and the store was left with only NaN.
A loop that rewrote its restart file through `to_zarr` or `to_netcdf` could not recover either.

## Cause

xarray's writers let values pass that the workers held, though a recovery would have read the very files that the write was changing. `sk.to_zarr` copied such values, but only those behind the array that it was writing.

## Fix

Before any write of ours changes a file, `outlast` persists the written arrays that would still read it, and copies every other stored array whose only way back is through it.
A template is refused if its own values have no room for a copy. Any other write goes ahead, as it saves those values, and the arrays are then pinned on the workers.
A save over a name had the same mistake, for arrays that rested on the old version and whose files had gone. It now copies those too.

## Cost

A checkpoint of those arrays, once, since their lineage no longer leads to the file. See [the figures](../ways-back.md).

## Tests

In `tests/driver/recovery/cases_ways_back.py`: `template_over_its_own_source_outlasts_a_lost_worker`, the three that begin `loop_that_rewrites_its`, `arrays_outlast_every_other_write_over_their_source` and `array_whose_file_has_gone_outlasts_the_replacement_of_its_save`.
