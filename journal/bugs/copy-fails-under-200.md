# A copy in S3 that failed under status 200 counted as done

Kind: lost. State: fixed.

Found by the outside check of 1df7273.

## How it showed

`to_zarr(mode="w")` returned, and one chunk still had the old store's values.

## Cause

S3 sends 200 as a copy begins, and any error later, in the body. obstore does not parse that body.

## Fix

`Objects._copy` in `io/formats/trees.py` asks for the target's time, size and ETag before and after. The copy is done if they have changed, or if the size and ETag are the source's.
Otherwise it waits a second and copies again, three times at most. To compare only with the source's ETag would refuse sound copies: that of a multipart upload, or of an object under a KMS key, differs from its copy's.

The end of a multipart upload and a bulk deletion can also fail under 200. We gave obstore 0.12 five such bodies for each, from an empty one to one key's error, and it raised for all ten.
Stores of fsspec's are left to their own clients; s3fs was not tried.

## Cost

Two small requests for each copy, which were not timed.

## Tests

`tests/io/formats/test_object_stores.py`: `test_a_failure_under_status_200_is_not_taken_for_done`.
