# A write in place that is refused late, for memory, leaves its array unreadable

Kind: lost. State: fixed.

Found by a tester of the core.

## How it showed

With `spill=False` and an array that takes most of the limit, `x.sort(0)`, `x += x.T`, `x[::-1] = x` and `x @= x` were accepted on their line.
Every later read or save of `x` raised `PlanError`, though its old elements were still on the workers. The error said to drop other arrays, and there were none.

## Cause

A line was refused only if one step's results and scratch passed the limit by themselves. The rest is counted when a batch leaves, and by then the array has let go of its old value.

## Fix

`driver/writes.py` plans a write before its array changes, if the mesh cannot spill and the array takes over a sixteenth of the limit. It supposes that every other array has been dropped.
It tries to keep the result, to sum it, and to read its first and its last element. If none of those fits, the write is refused on its line. Nothing is run or added to the graph, so no bits change.

A shard of over 64 MiB is different, since a selection of it is computed alone. Its write must be accepted, as a program that keeps a slice and drops the array runs.
But the same slice was refused while the array lived, because a live value was made whole. Now a batch that would be refused is tried once more with no live value kept (`fit_keeping_nothing`).
Such an array can then be read in parts, such as blocks of columns after `x.sort(0)`.

A late refusal no longer advises dropping other arrays if the program has none.

## Cost

Such a write takes up to eight more fittings on the driver, of at most 64 calls each. Most take one, or none. A mesh that can spill plans no write. On any mesh, a late refusal takes one more fitting, and each part that is read in its place is computed anew.
A write that cannot fit is now refused even if the program would never have read the array again, or only the very window that it assigned.

## What is left

These are still refused late, and lose the array if no drop makes room:

- A write through a view that can itself be read, though its base cannot. The program may be about to drop the base.
- A write of which only some reads fit. The others are refused, so a large array may have to be read in parts, and cannot be saved whole.
- A write to a small array, or with more than 64 pending calls and their operands behind it, or on a mesh whose spill disk is too small. Those are not planned, to spare every loop the time.
- A write on a mesh that can spill, of something whose workspace passes the limit, as spill cannot help that. Under 40 MiB, the maximum of a window of 1.5 million samples costs the array that it is written into.
  212931b ran that program, since it [did not count the workspace](workspaces-not-counted.md). So this loss is new.
- A write that reads a file, a save, no large stored array, or one that a few steps would make again. A later batch may start from those, and so may fit.

Refusing the first two or the last would stop programs that run. Undoing a write when it is refused was not built: a program that catches the error, drops an array and reads again would get the old elements for the new.
*A fix is left to try:* a call that gives back the elements from before a refused write.

## How it was closed

Every write is now [admitted or refused on its line](../admitting-writes.md), and the exemptions above are gone.

## Tests

`tests/plan/test_writes.py`. `a_write_through_a_view_that_fits_only_by_itself_loses_the_whole_array` and `a_write_of_what_spill_cannot_help_loses_its_array` in `tests/driver/cases_core.py`.
