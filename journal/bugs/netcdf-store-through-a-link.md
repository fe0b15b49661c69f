# `NetCDF4DataStore.open("link/../a.nc")` gives the values of another file

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

A dataset that is opened from such a store, for a mesh, has the values of the file beside the link. The cause was `abspath` in `local_file` of `integrations/xarray/layers.py`, as it was [for `sk.open_netcdf`](netcdf-path-through-a-link.md).

## Fix

It resolves the path as that does. So do the places that name an HDF5 file's external sources and a zip file, which watched the wrong file.
xarray's own engines shorten such a path and others may not, so an opening notes the versions of both files.

A store's folder is still shortened, as it always was: earlier saves are there.

## Tests

In `tests/integrations/cases_linked_files.py`: `xarrays_netcdf_store_goes_up_from_where_a_link_leads` and `raw_file_of_hdf5s_is_watched_where_a_link_leads`.
