"""Other people's files: Zarr and NetCDF, read and written by the workers a few chunks at a time."""
