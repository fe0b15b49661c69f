"""Working beside Dask's arrays, graphs and clients."""
