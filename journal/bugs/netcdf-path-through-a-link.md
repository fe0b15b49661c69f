# `sk.open_netcdf("link/../a.nc")` read another file

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

It took the file beside the link, and not that above where the link leads. `os.path.abspath` drops both parts.

## Fix

It resolves the path as `sk.open_zarr` does. xarray's own openers shorten such a path before we see it, with or without Skerry.

## Cost

None.

## Tests

`open_netcdf_goes_up_from_where_a_link_leads`, in `tests/integrations/cases_other_writers.py`.
