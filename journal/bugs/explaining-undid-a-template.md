# To explain a delayed NetCDF write took its template away

Kind: promise. State: fixed.

Found by the tester who wrote [this review](../readings/netcdf-fixes.md).

## How it showed

A script made a template over an old file, called `sk.explain(later.compute)`, and then `later.compute()`. The old file had come back, and the real write was refused. That breaks P42. 212931b wrote the file.

## Cause

An explanation stops at the first value that is read. That was taken for a failure of the write.

## Fix

`api/adapters/writing.py`. Within a look, a delayed write leaves its template, and the others of its graph, alone.

## Cost

None.

## Tests

`tests/io/formats/cases_writes.py`: `a_delayed_netcdf_write_can_be_explained_and_then_made`.
