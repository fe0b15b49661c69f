# Reading a huge chunk can pass the limit by one or two chunks

Kind: promise. State: open.

Found by the reader who wrote [this review](../readings/openings-and-buffers.md).

## How it showed

Chunks of 200 MiB were read to spill under a limit of 380 MiB, near the least that allows them. A worker passed it by 410 MiB for Zarr 2 in Fortran order, by 222 for Zarr with no compressor,
by 210 for every second element of a Zarr array, and by 187 through xarray's engine `h5netcdf`. 64 are allowed. The figures were the same at e7555b1, before every chunk had a buffer.

## Cause

`read` in `driver/data/sources.py` counts two copies of a chunk beside its place. These readers hold more. Which copies they are was not traced.

## Fix

zarr was given the block's place as its `out=`, to save one copy. The case grew by 316 MiB with that and without, so it was not kept.
Counting more for every file would refuse work that fits today.

## Cost

None.

## Tests

`tests/plan/cases_bounds.py`: `huge_chunks_in_fortran_order_stay_within_the_limit`, which is expected to fail.
