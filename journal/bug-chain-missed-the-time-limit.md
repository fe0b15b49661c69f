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

Two kinds of chain can still be one long batch: one on a file that nothing has read yet, which is not started
until its result is needed, and one whose calls suddenly cost far more than those before.

## Cost

Such a mesh fuses fewer operations at a time at first, and stores what is live at each cut. A dry run does not
predict those cuts. This was not timed.

## Tests

Expected to fail, for calls that suddenly cost more, in tests/cluster/cases_clusters.py:
`chain_that_suddenly_slows_outlives_the_time_limit`. It must wait for a real limit, so it is marked `long`.

tests/cluster/cases_clusters.py: `chain_of_short_operations_outlives_the_time_limit`.
