"""Arrays at rest: the store, and Zarr and NetCDF files."""
