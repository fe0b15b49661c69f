# Workers lacked the script's keys, and its right to write a draft

Kind: promise. State: fixed.

Found by a model tester of 444eece.

## How it showed

`xr.open_zarr` of a bucket found no credentials, and `to_zarr` failed where the workers had an account of their own.

## Cause

s3fs is pickled without what it takes from the environment. Each process made folders by its own umask.

## Fix

The keys go among s3fs's options. A new folder within a group's setgid folder is writable by that group, if it may read it.

## Cost

That group's members can replace chunks, where they could only move the whole store.

## Tests

- `the_scripts_aws_keys_reach_the_workers_through_xarray_too`
- `zarr_cannot_be_written_on_a_cluster_that_is_set_up_by_the_manual`
