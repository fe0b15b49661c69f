# The fetch of a saved view began itself again, until the stack was full

Kind: crash. State: fixed.

Found by the full CI, in `replay_starts_from_the_save_of_a_view`. No release had it.

## How it showed, and why

After a recovery, reading a view that had been saved could raise "a value was released more often than it was held".
The fetch sends a batch of its own, which took on the values that earlier batches had left unread. One of those was the view, so it was fetched again, about sixty deep.
The `RecursionError` then passed for a source that had gone, and each level handed its copy to the same node. Whether the case passed depended on where the stack ran out.

The case had failed once before. That was put down to an edit of the source during the run, and ten more runs passed, so no cause was found. Started directly, it failed 24 times of 24.

## Fix

A batch that the library sends for itself takes on no unread values. It costs nothing that we know of, and was not timed. In [a model tester's 83 random scripts](../readings/testing-three-late-fixes.md), no fetch began within another.

## Test

`tests/driver/recovery/cases_releases.py`: `replay_starts_from_the_save_of_a_view`, which now counts the fetches too.
