# `NetCDF4DataStore.open("link/../a.nc")` gives the values of another file

Kind: wrong. State: open.

Found by a model tester who wrote none of the library.

## How it showed, and why

A dataset that is opened from such a store, for a mesh, has the values of the file beside the link. The likely cause is `abspath` in `local_file` of `integrations/xarray/layers.py`, as it was [for `sk.open_netcdf`](netcdf-path-through-a-link.md).

No fix has been tried, for lack of time.

## Still failing

`xarrays_netcdf_store_goes_up_from_where_a_link_leads`, in `tests/integrations/cases_assignments_and_lists.py`.
