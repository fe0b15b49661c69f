# `to_netcdf` from several threads crashes the script

Kind: crash. State: fixed.

Found by the reader who wrote [this review](../readings/crossings-design.md).

## How it showed

Four threads that each wrote mesh arrays to NetCDF files ended the script inside the library, in about one run of ten. With 240 writes, 650ea22 crashed in two runs of three.

## Cause

HDF5 allows one thread at a time. xarray takes its lock to open and close a file and to put values in it. It defines dimensions, variables and attributes without the lock
(`set_dimension`, `prepare_variable`, `set_attribute`), and syncs without it. That lock is not reentrant, so we cannot hold it around xarray's call.

## Fix

Writes of mesh arrays to NetCDF files take turns within a process, in the order in which they came. The calling thread waits, before anything is touched, and looks at its meshes meanwhile.
It gives up the turn when its call returns or raises, so a write that is left behind on a frozen file system does not keep it.
One that Ctrl-C has left running is still in the library, so the next waits until that ends, or its file system is found silent.
A write within a write, or from a thread that holds its mesh's lock or h5py's, takes no turn, as it could deadlock. A forked child starts with no turns.

What xarray does by itself on other threads takes no turn, and is as unsafe as without Skerry: opening files, writing NumPy's or Dask's arrays or to memory, and closing the file of a delayed write.

## Cost

Two threads no longer write NetCDF at once, even from different meshes. If the first meets a frozen file system, the second waits the 20 s until that is given up.

## Tests

`tests/io/formats/test_turns.py`.
