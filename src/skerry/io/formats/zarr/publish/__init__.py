"""Changing a Zarr store so that its readers see the old or the new, whole."""
