# A group-by of all dimensions took four times the array on the driver

Kind: crash. State: fixed.

Found by a tester of the core.

## How it showed

`sst.groupby("time.month").mean(...)` took 12 to 16 bytes on the driver for each element, so a real archive ran it out of memory. So did `resample` and a group-by of basins. 212931b does the same.

## Cause

flox gives the labels a length of 1 along the other dimensions that are reduced. We repeated them in NumPy, and then counted and converted them.

## Fix

Past four million elements, they are repeated on the mesh, where they are streamed. A dry run of 127 GiB on 512 workers then peaks at the shard itself.

A group-by of several variables at once, such as `groupby(["time.month", "basin"])`, has its labels repeated by xarray itself, before any code of ours runs.

## Cost

The last bits of such a result may differ from 212931b's, as its groups are no longer known to be short.

## Tests

`test_a_group_by_of_all_dimensions_repeats_its_labels_on_the_mesh` in `tests/compat/test_flox.py`.
