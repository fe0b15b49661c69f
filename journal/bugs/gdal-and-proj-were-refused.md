# Functions that only computed with GDAL or PROJ were refused

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

Rasterio's `reproject`, `rasterize` and `geometry_mask`, and rioxarray's `reproject`, raised in a lazy function. GDAL names a dataset in memory `MEM:::DATAPOINTER=...` or by its XML, and first looks for a file of that name.
A change of datum with pyproj raised for an account that cannot write to its home folder, since PROJ then looks for its grids in /tmp/proj.

## The fix

Those names are no touch, nor is that folder for such an account. A file that the XML refers to is opened by its own name, which is watched.

## Tests

`function_may_reproject_its_block` and the two cases after it, in `tests/shipping/cases_packages_places.py`.
