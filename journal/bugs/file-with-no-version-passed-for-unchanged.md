# A release dropped the only copy of a raster whose file had gone

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

A GeoTIFF was read onto the mesh, and deleted. `release()` gave True, and the next read raised. Under `spill=False`, an array that came from such a file could also be evicted.

## Cause

The driver asked whether the file had changed. For a file that xarray's own layers read, or one opened with `unchanging=True`, it had no version to compare, and took that for no change.

## Fix

A file with no version never passes for unchanged. So its array is checkpointed before a release, and nothing that was computed from it is evicted on the strength of it.

At first a Zarr array that had no chunk files also counted as having no version, so more room could make a program fail. The full CI showed that, in `more_room_stores_an_array_that_crowds_out_the_next`. A chunk's absence is a version too.

## Cost

That checkpoint. A mesh that holds a large array from such a file, and has no store, keeps its workers.

## Tests

In `tests/driver/recovery/cases_ways_back.py`: `release_keeps_a_raster_whose_file_has_gone` and `array_whose_file_has_gone_unseen_is_not_evicted`.
