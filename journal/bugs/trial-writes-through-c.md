# A trial can leave made-up data in a cache that C writes

Kind: wrong. State: open.

Found by the model that fixed the same fault for Python's writes.

## How it shows, and why

A function with no stated dtype makes a cache with `netCDF4.Dataset(path, "w")`. [The trial's guard](trial-wrote-a-cache.md) has only Python's audit events, which C does not raise. So it is for h5py, Rasterio, Arrow, and a pool of spawned processes.

## What has been weighed

Nothing more was built. A filter or Landlock on a thread of its own would be exact, but would pass for good to any thread that the function starts, such as zarr's loop, and so to the script's later writes. A forked copy lacks such threads, and would hang on them.
To make no trial with `pure=False`, and take the dtype from a first real block, would end it, but the planner needs the dtype before it has a block.

## Tests

`trial_makes_no_cache_through_a_library_in_c`, in `tests/shipping/cases_left_open.py`.
