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

The format: such a record has one more field, and earlier releases refuse it as making no sense. So
upgrade the readers before the writers. Records of evenly cut arrays are as
they were, and old ones load as before.

A guest's save of such an array was at first refused by older servers, at its commit. A voter now
says in each `read` that it knows the field, and the cuts are left out unless all that answer do.
That is one more round for such a save.

## Tests

`a_job_that_is_run_again_has_the_bits_of_one_that_never_stopped` in `tests/io/cases_disks.py`;
`tests/io/store/test_cuts.py`; `servers_of_an_earlier_release_take_an_unevenly_cut_array` in
`tests/io/store/cases_store.py`.
