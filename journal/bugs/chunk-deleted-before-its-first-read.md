# A chunk that is deleted from a bucket before its first read gives the fill value

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

A script opens a Zarr array of over 1,000 chunks in a bucket. Another program, or plain zarr in the same script, then writes NaN over some chunks, which deletes them. The first read gives NaN with no error, where 12385896 raised.
The values are those that a later opening would give, so no versions are mixed. Such an array is [listed only as it is read](../late-listing.md), and a bucket keeps no trace of a deletion.

## The fix

A chunk that is absent at a late look in a bucket is refused. So that sparse archives still work, the opening lists an archive that is small, or in which a sample shows a hole.
[The design's entry](../late-listing.md#the-second-design-which-is-exact) has the options and the cost.

## Tests

`chunk_that_is_deleted_from_a_bucket_before_its_first_read_raises`, and `tests/io/formats/test_late_listing.py`.
