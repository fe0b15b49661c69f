# After a recovery, a selection of a saved view of a file is read from that file

Kind: promise. State: open.

Found by a model tester. bb67c6d8 has it too.

## How it shows

`y = sk.open_zarr(path).T` is saved, the file is deleted, and a worker is lost. `y[1:]` then raises that the file is gone, though a replay should start from the last save (P30).
The save is whole, and `sk.load` gives it. These were tried after the loss:

| What was saved of the file `x` | `y * 2` | All but one row | Three rows | `y.T` |
|---|---|---|---|---|
| `x`, or `x[:200]` of 500 rows | Works | Works | Works | Works |
| `x[1:]` | Works | Works | Raises | Works |
| `x.T`, or `x[None]` | Works | Raises | Raises | Raises |

## Cause

[A saved view is fetched in place of its base](replay-passes-over-some-saves.md), so only the view's own node has the save as a source.
A view of a file is also a `Source` of driver/data/sources.py, whose selections never use that node. They take its base, a stored window of the file, or the file itself, and after the recovery each of those needs the file.

## What has been weighed

No fix was built.

| Option | Why not |
|---|---|
| Mark the view as persisted when it is saved | It changes programs that have no fault. The view could no longer be pickled, a concatenation of it would be stored and not joined unread, and a thin slice of it would need all of it in memory |
| Select from the view's node only while its base is not stored | It has the last of those costs after any eviction, and misses selections that were made before the loss |
| Give each selection its own part of the save as a source | It seems the right one, but a source must give a value's shards in that value's layout, and it needs more testing than there was time for |

## Test

`tests/driver/recovery/cases_releases.py`: `replay_of_a_slice_starts_from_the_save_of_a_transposed_file`.
