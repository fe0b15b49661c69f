"""xarray's chunk manager, and what xarray needs beyond it."""
