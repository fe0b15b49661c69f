# A silent bucket holds xarray's opening for minutes

Kind: hang. State: open.

Found by a model tester who wrote none of the library, at bb67c6d8. No fix has been tried yet.

## `xarrays_opening_ends_when_its_bucket_is_silent`

An ordinary fault: an S3 server is paused, or cut off, and `xr.open_zarr` opens a store there for a mesh.

Expected `StoreError` after 22 s, as reading.md promises and `sk.open_zarr` gives. Got no end in 70 s, in every run. Left alone, it raised botocore's `ReadTimeoutError` after 198 s.

Cause, from reading: s3fs gives up on a request after 15 s and sends it again. `unless_silent` in io/formats/reading/timeouts.py takes that work by zarr's loop for progress.

The case is in `tests/io/formats/cases_silent_buckets.py`.
