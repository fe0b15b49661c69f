# Writes that had worked failed once they went through drafts

Kind: crash. State: fixed.

Found by the reader who wrote [this review](../readings/writer-fixes.md).

## How it showed

`save_mfdataset` of 730 files ran out of descriptors. Nothing could be written through an fsspec file system that cannot
copy. A template was refused for writing a coordinate again as it was. A region of a store that was not there left an
empty folder. And, as before drafts, a job that added a variable failed if another published their common coordinate just
after xarray had found it absent.

## Cause

Each draft holds two descriptors. Publishing copied within the store. Any write to an old element counted as a change.
The store was opened before xarray gave its mode. Metadata was read afresh each time.

## Fix

The driver raises its soft limit on descriptors to the hard one, reads and writes a chunk that cannot be copied,
compares the values, and opens the store with the mode. Until it publishes, a write sees metadata as it first did.

## Cost

Such chunks pass through the driver. The hard limit must still be over twice the number of files. A template over an
existing target is still refused if its data comes by way of Dask, since that may read anything; the error says to delete
the target first.

## Tests

`tests/io/formats/test_crossed_writes.py`: `test_more_files_are_saved_at_once_than_the_soft_limit_has_descriptors_for`,
`test_a_store_that_cannot_copy_is_written`, `test_a_template_may_write_a_coordinate_again_as_it_is`,
`test_a_write_to_a_region_of_nothing_makes_no_folder`, `test_a_coordinate_may_appear_just_before_we_make_it`.
