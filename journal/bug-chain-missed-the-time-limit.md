# A chain of short operations runs into its time limit with nothing checkpointed

Kind: promise. State: partly fixed.

## How it showed

800 operations of a quarter of a second or less, and then a read, raised at the job's limit, though the mesh
had a store.

## Cause

Up to 2,048 calls gather into one batch, whatever they cost, and a checkpoint can come only between two of the
user's operations. The script had long since reached its last.

## Fix

A mesh with a time limit and a store begins with batches of at most 32 calls. They double while each takes
under a fortieth of the time that is left, and shrink when one takes over a twentieth. Only two are in flight,
so the script keeps pace with the workers, and a checkpoint can come between its operations.

So short a run may have no quiet place to cut. The main job then held 4.1 shards where it had held 2.25, and a dry run
with 2.2 and no spill was refused. So a batch is cut short only if two more of its largest arrays fit beside all that
would be stored. The main job then fitted under each of 16 limits from 1.3 to 12 shards.

Three kinds of chain can still be one long batch: one that has no such room, one on a file that nothing has read yet,
which is not started until its result is needed, and one whose calls suddenly cost far more than those before.

## Cost

Such a mesh fuses fewer operations at a time at first, and stores what is live at each cut. A dry run does not
predict those cuts. This was not timed.

## Tests

Expected to fail, for calls that suddenly cost more, in tests/cluster/cases_clusters.py:
`chain_that_suddenly_slows_outlives_the_time_limit`. It must wait for a real limit, so it is marked `long`.

tests/cluster/cases_clusters.py: `chain_of_short_operations_outlives_the_time_limit`.
tests/driver/recovery/test_time_limit.py: `test_short_batches_do_not_get_a_job_that_fits_refused`.
Still open, in tests/cluster/cases_clusters.py: `chain_on_an_unread_file_outlives_the_time_limit`,
`chain_that_fills_the_memory_outlives_the_time_limit`.
