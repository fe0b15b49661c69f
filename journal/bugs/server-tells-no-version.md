# A web server's file is known only by what the server says of it

Kind: wrong. State: fixed.

Found by the reader who wrote [this review](../readings/values-again.md).

## How it showed

A packed NetCDF file was opened over HTTP and replaced by one of the same size, and its 10s or 20s read as 40. It did so if the server sent no ETag,
if the dataset was chunked only afterwards, and through the netCDF library's `#mode=bytes`. An S3 object that was opened by s3fs with `version_id=`
gave 40 with no replacement at all. A server whose ETag differs from one request to the next has its unchanged file refused.

## Cause

Each worker opens the file again, in its latest version, and decodes it as the driver found it. fsspec keeps no ETag with a file that is open over HTTP,
and drops the version when it pickles one.

## Fix

A worker compares the dtype, packing, units and calendar in its own handle with those in the driver's. `Last-Modified` is the stamp where there is no ETag.
A file object must be of the latest version also as it is opened; an earlier one is read by the path `name?versionId=...`.

Two things are left. If the server tells only the size, or the library hides what it tells (`#mode=bytes`, OPeNDAP), a replacement with the same packing gives
its own values: only fetching all of it could tell. And an ETag that changes for no reason cannot be told from one that has a reason. To go by the date instead
would miss a replacement within the second, and refuse mirrors that agree on the ETag alone.

## Cost

Opening a remote file takes one more request for each variable, and each read looks at a few attributes. A server with no ETag whose `Last-Modified` is not steady is now refused too.

## Tests

tests/io/formats/test_stale.py: `test_so_is_one_whose_server_tells_nothing_but_its_size` and the two after it. Open, in tests/io/formats/cases_files.py:
`a_file_is_not_read_in_two_versions_from_a_server_that_tells_only_its_size`, `a_file_is_read_from_mirrors_that_disagree_on_its_etag`.

## How it was closed

[File versions](../file-versions.md): a file whose server tells no version, or another one each time, is read at once, or refused unless it is said to be `unchanging`. Both open cases pass. Mirrors that agree twice by chance and differ later still get a refusal.
