# zarr's new methods went round our wrappers, and two writers of a shard lost a region

Kind: lost. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed

With zarr 3.3 or later, two programs filled different regions of one shard. Both returned, and both regions held one program's values. Under zarr's fused pipeline, chunks went straight into the store, unsynced.

## Cause

`WrapperStore` hands every method to the inner store. zarr gained `get_ranges`, `get_sync`, `set_sync` and `delete_sync`, so those passed our `get` and `set` by.

## Fix

All our wrappers have one base, which lists what is handed on. Any other method is `Store`'s own, which is built on `get` and `set`, or is absent. The fused pipeline then takes its asynchronous path through our wrappers; that was not timed.

Deriving from `Store` alone was considered. It would have meant writing out twenty forwarding methods.

## Tests

`two_programs_that_fill_one_shard_both_keep_their_values`, `a_dataset_is_written_under_the_fused_pipeline_of_zarr` and `tests/io/formats/test_wrapper.py`. The cases need a newer zarr than is pinned, so `make newest` runs them.
