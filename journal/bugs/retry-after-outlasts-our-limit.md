# A busy web server's `Retry-After` outlasts our limit

Kind: hang. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

With fsspec 2027.1, a status of 503 with `Retry-After` holds `open_dataset` for minutes. The tester also saw it fail the mesh, in a worker's read.
`_fetcher_of` in io/formats/reading/web.py narrows `retry_exceptions`, but not `retry_statuses`.

## Fix

`web.listening` hears each answer before fsspec does, for files and for Zarr's chunks. It adds up the waits that one request is told to make, and raises `StoreError` once they would pass 22 s.
To narrow `retry_statuses` was rejected, as a brief 503 would then fail a read that now succeeds.

## Cost

A read fails that would have succeeded after a long wait. It does with fsspec 2026.9 too.

## Tests

`server_that_says_to_come_back_later_is_given_up_in_time`, in `tests/io/formats/cases_unready_servers.py`. It needs `--thorough`, and is skipped with the pinned fsspec. It was run by hand with 2027.1.
