# Writes to NFS lost values, and readers saw old files

Kind: lost. State: fixed.

Found by the outside check of 1df7273, on Linux's NFS client.

## How it showed

`to_netcdf` returned with some hundreds of values missing. A write to part of a Zarr chunk erased the rest of it. A store that had just been filled was said to be gone.

## Cause

Each machine's client caches pages, names, absences and attributes, and Skerry believed them.

## Fix

`io/nfs.py`. [Files on NFS](../nfs.md) has the siblings, the options and the cost.

## Tests

`tests/nfs/test_client.py`, which `make nfs` runs.
