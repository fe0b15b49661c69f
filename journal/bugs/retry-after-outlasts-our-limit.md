# A busy web server's `Retry-After` outlasts our limit

Kind: hang. State: open.

Found by a model tester who wrote none of the library.

## How it showed, and why

With fsspec 2027.1, a status of 503 with `Retry-After` holds `open_dataset` for minutes. The tester also saw it fail the mesh, in a worker's read.
`_fetcher_of` in io/formats/reading/web.py narrows `retry_exceptions`, but not `retry_statuses`.

No fix has been tried, for lack of time.

## Still failing

`server_that_says_to_come_back_later_is_given_up_in_time`, in `tests/io/formats/cases_unready_servers.py`. It needs `--thorough`, and is skipped with the pinned fsspec.
