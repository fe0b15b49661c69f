"""What a saved version consists of: a Zarr v3 group, and a manifest of where its chunks are."""
