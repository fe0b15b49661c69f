# A persisted array still needs its file

Kind: lost. State: fixed.

Found by the outside check of 212931b.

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

What no store takes, because there is none, it is full or the checkpoint fails, goes a tile at a time
to a file with no name on the driver's disk, as a large `asarray` does. That includes small arrays once the
driver's memory has its fill of them. xarray's `persist` is wrapped, so it reads names, dates and scalars
even if nothing of the object is on the mesh.

Those files were at first held to 16 GiB, and could not be made where the temporary folder is in memory. They may now take a quarter of
the free room, up to 1 TiB, or 1 GiB in memory. If that is too little, a mesh with `on_failure="recover"` uses a store that has room for the array only once,
and failing that `persist` raises `PlanError`, while the file is still there.
That at first refused an empty array, once the driver's memory had its fill of small ones. And nothing looked for a dead worker or a cancellation while
so large a copy was checked, or an upload's was written. `tests/driver/recovery/test_kept_arrays.py` has the test for that.

Still open: any other mesh only logs that no copy was kept, and `recover()`, or a cancelled step that had consumed the array, then needs the file.
With no room for a second copy, the only cure is to refuse. That would end every job on the default settings that persists terabytes only for speed,
and such jobs run rightly today. A second copy on another
machine's spill disk would not do, since a recovery ends every worker, and spill ends with its worker.
Nor would hard links to the source's files: they change the times in our own stamps, and do not outlast a write in place.
Ctrl-C alone could be covered by keeping each operand until its last reader has finished. But the results have no copy either, so every step of such a job would hold both its operand and its result,
and jobs that only just fit would spill or be refused. An array that the script still has a name for is not consumed, and outlasts Ctrl-C as it is.

Two of these have since been tried:

- With a refusal on every mesh, the two tests in `test_persist.py` of a job that persists with no room for a copy failed. Those are jobs that run rightly today.
- The source's files were hard-linked, deleted, and put back under their name before `recover()`. It refused them as changed. To accept them, the stamps would have to give up
  what tells them of a change. And links would still not outlast a write in place, nor serve an object store.

Where no disk has room for a second copy, no fix is possible but the refusal: once the file and a worker have gone, that worker's elements are nowhere. Where the workers' own disks have room,
a `disks://` store already keeps the copy. All that is left to try is to start such a store unasked, which would make every large `persist()` as slow as a save, and fill disks that nobody has offered.

## Cost

On a mesh with a store, `persist()` of something that comes from files takes as long as a save, and
that much room. Without one it passes through the driver, at 1.4 s a gigabyte on a busy machine, and takes that much of its disk.
That now goes on past 16 GiB, on any mesh, even one that does not recover by itself: with no store and a large enough disk, to persist 100 GB
now takes over two minutes, and 1 TiB about 25, where the copy used to be skipped. These two figures are worked out from the first, and were not timed. A mesh that recovers by itself refuses a `persist` that it has no room to copy, where it used to go on.
If no copy could be kept, `release()` returns False while such an array lives. There is one more patch to xarray. `concat`
of a persisted array is stored, and not streamed. Opening a dataset reads its small variables of
names and dates.

## How it was closed

By the refusal, on every mesh, with `persist(copy=False)` for those who persist only for speed. See [the design](../only-copies.md).

## Tests

`tests/io/formats/test_persist.py`; the cases on `persist` and
`a_saved_array_is_recovered_from_its_save_and_not_from_its_file` in
`tests/io/formats/cases_files.py`; `release_drops_the_only_copy_of_a_persisted_array` in
`tests/driver/recovery/cases_hangs.py`.
In `cases_files.py`: `a_persisted_array_with_no_copy_is_recovered_by_hand`.
