# An older chunk passes for the opened one if versioning began after the array was made

Kind: wrong. State: open.

Found by a model tester who wrote none of the library.

## How it showed, and why

An array of 150,000 chunks was made in an S3 bucket, versioning was then switched on, and a chunk was corrected. After the opening, that correction was deleted by its version.
`sk.open_zarr` and `xr.open_zarr` both gave the older chunk's 1 for the 2 that they had opened, on moto and on MinIO. With versioning on from the start, both raised. Amazon's own S3 was not tried.

`dates_every_write`, in `io/formats/zarr/listing.py`, takes a bucket to keep versions only if the array's metadata names one. These servers name none for an object from before versioning.
So the array is listed late, and the older chunk's date passes.

No fix has been tried. The chunk that comes back names no version either, so the opening must ask the bucket itself. s3fs can, but obstore has no such request, and readers may not be allowed to make it.

## Still failing

`an_older_version_is_seen_to_come_back_if_versioning_began_after_the_array`, in `tests/io/formats/cases_large_arrays.py`.
