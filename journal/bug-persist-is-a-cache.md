# A persisted array still needs its file

Kind: lost. State: partly fixed.

## How it showed

After `persist()` the file was deleted or replaced. The array was then lost to a tight memory limit,
`release()`, a recovery or `concat`. A dataset's time bounds read as the epoch, and its names as
empty. An array that had been saved was recovered from its file, and not from the save.

## Cause

`persist` left the node marked as one that can be read again, and its slices and joins were planned
from the file. Names and dates stayed lazy in xarray, unchecked.

## Fix

`sources.keep` takes the mark off, and checkpoints the value. Slices and joins take their layout
from the file, so no bits change, and their elements from memory. Names and dates are checked
against their stamps; up to 65,536 are read at opening, and more by `persist`. A replay prefers a
save to a file.
A persisted view keeps its own elements through writes to it or to its views.

Arrays that were derived before the `persist`, and the parent of a persisted view, still read the
file.

A second reading found that scalars, which xarray never chunks, stayed in the file; `persist` now
reads them. Without a store, a persisted dataset was refused leave to replace its own Zarr store. And
the names and dates that stay on the driver could no longer be assigned to.

Still open: the recovery of an array of over 4 MiB needs its file, and refuses if that has gone, if the
mesh has no store, or the checkpoint failed or had no room. The last two are logged. To raise would end
jobs that persist only for speed, and the driver cannot hold a copy. xarray does not call us at all to
persist an object that has nothing on the mesh.

## Cost

On a mesh with a store, `persist()` of something that comes from files takes as long as a save, and
that much room. Without a store, `release()` now returns False while such an array lives. `concat`
of a persisted array is stored, and not streamed. Opening a dataset reads its small variables of
names and dates.

## Tests

`tests/io/formats/test_persist.py`; the four cases on `persist` and
`a_saved_array_is_recovered_from_its_save_and_not_from_its_file` in
`tests/io/formats/cases_files.py`; `release_drops_the_only_copy_of_a_persisted_array` in
`tests/driver/recovery/cases_hangs.py`.
Expected to fail, in `cases_files.py`: `a_large_persisted_array_is_recovered_without_a_store`,
`a_persisted_array_is_recovered_though_the_store_had_no_room` and
`names_are_persisted_without_any_numbers_beside_them`.
