# An older chunk passes for the opened one if versioning began after the array was made

Kind: wrong. State: partly fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

An array of 150,000 chunks was made in an S3 bucket, versioning was then switched on, and a chunk was corrected. After the opening, that correction was deleted by its version.
`sk.open_zarr` and `xr.open_zarr` both gave the older chunk's 1 for the 2 that they had opened, on moto and on MinIO. With versioning on from the start, both raised. Amazon's own S3 was not tried.

`dates_every_write`, in `io/formats/zarr/listing.py`, took a bucket to keep versions only if the array's metadata named one. These servers name none for an object from before versioning.
So the array was listed late, and the older chunk's date passed.

## Fix

The opening now asks the bucket itself, in `io/formats/zarr/versioning.py`. s3fs has that request. obstore has none, so botocore makes it with the same keys, if the `s3` extra is installed.
A bucket that has suspended versioning still has old versions, and counts too. The fix was tried on moto only.

At first botocore took the server from the client's configuration. A model tester showed that this lacks what obstore takes from the environment. With `AWS_ENDPOINT` set, the signed request was addressed to Amazon, and the older chunk passed.
So it did if the server's address named the bucket. The address now comes from a request of the client's own, as that of the bucket's clock does, and no other server is asked.

It costs one request, or two with obstore, for an opening of over 100,000 chunks in S3. With obstore, botocore's import and client take another 0.27 s, on a shared machine.

## What is left

A reader who may not ask the bucket, as one without keys, still goes by the metadata. For that reader, take two histories. In one, nobody corrected the chunk. In the other, the correction was deleted just after the opening.
The only answer that differs between them is that chunk's own, at the opening. So only a listing of every chunk could tell them apart. That would make every large public archive slow to open, and refuse those of over 10 million chunks, so it was not built.

## Tests

`an_older_version_is_seen_to_come_back_if_versioning_began_after_the_array`, `such_an_older_version_is_seen_through_s3fs_too` and `the_bucket_is_asked_at_the_server_that_its_client_uses`, in `tests/io/formats/cases_large_arrays.py`. Beside them, `such_an_older_version_is_seen_by_a_reader_who_may_not_ask_the_bucket` still fails.
