# A job that is saved and run again has other bits

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

A moving window was saved and loaded with its own placements, and the job's later sums rounded
differently.

## Cause

Its cuts were uneven, and a load's were always even. Cuts decide the order of a sum.

## Fix

A record holds the cuts of an array that is not cut evenly. `load` restores them on a mesh of the
same shape, if the placements agree. It does not if a shard would be over 16 MiB and more than twice
its share, as a save and a load are also how such an array is spread out.

## Cost

The format: such a record lists its cuts where earlier releases pass them over. Records of evenly cut arrays are as
they were, and old ones load as before.

At first the cuts were one more field. Older servers refused a guest's save of such an array, and
[did not repair one](older-servers-left-uneven-saves-unrepaired.md) that was there already.

## Tests

`a_job_that_is_run_again_has_the_bits_of_one_that_never_stopped` in `tests/io/cases_disks.py`;
`tests/io/store/test_cuts.py`; `servers_of_an_earlier_release_take_an_unevenly_cut_array` in
`tests/io/store/cases_store.py`.
