# xarray's opening of a Zarr store waits for a silent web server

Kind: hang. State: open.

Found by a model tester who wrote none of the library.

## How it showed, and why

`xr.open_zarr` of a URL was still waiting after 40 s, where `sk.open_zarr` raises after 22. So it was at 444eece.
`for_a_mesh` in integrations/xarray/opening.py makes xarray's own call with no limit, and `web.heard` covers only fsspec's file objects.

No fix has been tried, for lack of time.

## Still failing

`silent_server_of_a_zarr_store_is_given_up_as_xarray_opens_it`, in `tests/io/formats/cases_unready_servers.py`.
