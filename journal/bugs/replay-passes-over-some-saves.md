# A replay cannot start from the save of a view or of a partial sum

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows

An array that came from a file is saved, the file is deleted, and a worker is lost. `recover()` refuses, though the save is whole (P30).

## Cause

A source must give a stored value's shards bit for bit. A partial is saved reduced, and a view has only some of its base. So `saving` in driver/recovery/policy.py gives neither a source.
Small arrays are copied to the driver before a save, but work on a file is still pending then.

## Fix

A view of a stored array that came from files gets its save as a source. A replay leaves out a base that only such views hold, and each view is fetched when it is needed, or before its save is replaced.
[A selection of a plain view of a file](selection-of-a-saved-view-reads-the-file.md) still goes to the file.
A partial that came from files has its terms checkpointed after the save, on the driver or in the store.

## Cost

That checkpoint, which has one result's worth from each worker. To checkpoint a view's base was rejected, as it may be a thousand times larger than the view.

## Tests

`replay_starts_from_the_save_of_a_view` and `replay_starts_from_the_save_of_a_sum_over_a_file`, in `tests/driver/recovery/cases_releases.py`, and `saved_view_outlasts_its_file_a_worker_and_then_its_save` in `tests/driver/recovery/cases_ways_back.py`.
