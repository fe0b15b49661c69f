# A replay discarded the only copy of a pending array

Kind: lost. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

`persist()` took a checkpoint that a replay had made for its copy, and the file was deleted. A cancellation left the array pending. The next replay discarded every such checkpoint that no stored array needed.

## Fix

Pending arrays count too, in `keep_progress` of driver/recovery/policy.py. Their checkpoints stay a little longer.

## Tests

`persisted_array_keeps_the_copy_that_a_replay_made` (long), in `tests/driver/recovery/cases_releases.py`.
