# A chain of short operations runs into its time limit with nothing checkpointed

Kind: promise. State: fixed.

Found by the outside check of 212931b.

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

A cut is also made wherever it frees as much as it stores, as each link of a chain does. And if 256 calls are waiting, or 8 to users'
functions, it is made even though it may lead to spill.

Earlier batches say nothing of a new function or a much larger array. So the first call from each line that has a user's function
brings the batches down to one call, and they grow to at most 64 while such calls go on. An array four times as large brings them down to 32.

Work on a file that nothing has read is still not started until it is needed, since a selection may need little of it. The read,
wait, save or write then sends it in short batches too, storing only what it needs most of, and can move to another job between any two.

One pass over a file whose steps are too large for the memory remains one batch, and so does a single operation. A job must be longer than those.

## Cost

Only a mesh that has both a time limit and a store pays. It fuses fewer operations at a time, stores what is live at each cut, may read a file
once for each of several results, and may spill where it did not. A dry run does not predict those cuts. This was not timed.

## Tests

tests/cluster/cases_clusters.py: `chain_of_short_operations_outlives_the_time_limit`, and three that are marked `long`:
`chain_on_an_unread_file_outlives_the_time_limit`, `chain_that_fills_the_memory_outlives_the_time_limit`,
`chain_that_suddenly_slows_outlives_the_time_limit`. tests/driver/recovery/test_time_limit.py: all but the first.
