# xarray's opening of a Zarr store waits for a silent web server

Kind: hang. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

`xr.open_zarr` of a URL was still waiting after 40 s, where `sk.open_zarr` raises after 22. So it was at 444eece.
`for_a_mesh` in integrations/xarray/opening.py makes xarray's own call with no limit, and `web.heard` covers only fsspec's file objects.

## Fix

While anything but a local path is opened for a mesh, the functions by which xarray asks zarr for metadata and coordinates go through `unless_silent`, as `sk.open_zarr` does.
A limit on the whole opening was rejected, as that may also wait for a mesh to start.

## Cost

Those calls are made on another thread, so a warning from them does not name the script's line.

## Tests

`silent_server_of_a_zarr_store_is_given_up_as_xarray_opens_it` and `server_that_falls_silent_at_a_coordinate_is_given_up_as_a_tree_is_opened`, in `tests/io/formats/cases_unready_servers.py`.
