# What was computed from a NumPy array, and kept unasked, crowds out later work

Kind: promise. State: open.

Found by the random programs, at seed 281000084. That program fails in the same way on 12385896.

## How it showed, and why

With `spill=False`, a script widens 2.3 MB of `int16` from `sk.asarray` to doubles, reduces them twice, and writes them to Zarr. It runs under a limit of 10, 11, 17 or 20 MB, and is refused under 12, 13 or 15.7.
The refusal is a clear `PlanError`, and nothing is lost.

With room for them, the 9.2 MB of doubles are kept, and the write's buffers then do not fit. The same program on an `arange` runs under all seven limits.
An upload's lineage is cut, so `_files_behind`, in `driver/program/residency.py`, meets a placeholder that no step can make, and the doubles are never given up.

## A fix that was undone

e7dc1fb2 checked the driver's copy, evicted the result, and sent the upload again in its place. The program then ran under all seven limits, with a damaged copy and with killed workers.

**An outside tester, a model, showed that it could leave an array unreadable for good.** Assign other NumPy data to part of the doubles, and let other work evict them. To make them again needs all the uploads and the whole result at once, where at first those came in turn.
With `spill=False` and a limit below that sum, every later read was refused. No value was wrong.

Sparing results that have an assignment, or that do not fit with their uploads, mended that script. But a whole read of a sort or a running sum could still be newly refused. To refuse the new work, as before, is safer than either, so the fix was undone.
A sound one must plan the result's return before it evicts it.

## Still failing

`widened_upload_that_was_kept_unasked_leaves_room_for_its_write`, in `tests/plan/cases_bounds.py`.
