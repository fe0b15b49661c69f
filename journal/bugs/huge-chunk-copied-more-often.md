# Reading a huge chunk can pass the limit by one or two chunks

Kind: promise. State: fixed.

Found by the reader who wrote [this review](../readings/openings-and-buffers.md).

## How it showed

Chunks of 200 MiB were read to spill under a limit of 380 MiB, near the least that allows them. A worker passed it by 410 MiB for Zarr 2 in Fortran order, by 222 for Zarr with no compressor,
by 210 for every second element of a Zarr array, and by 187 through xarray's engine `h5netcdf`. 64 are allowed. The figures were the same at e7555b1, before every chunk had a buffer.

## Cause

`read` in `driver/data/sources.py` counts two copies of a chunk beside its place. These readers hold more. Which copies they are was not traced.

## Fix

zarr was given the block's place as its `out=`, to save one copy. The case grew by 316 MiB with that and without, so it was not kept.
Counting more for every file would refuse work that fits today.

So each reader now says how many more it holds, and those are counted for chunks of over 16 MiB: three for zarr's own pipeline and for xarray's layers, and otherwise one if any chunk is only partly wanted.
With chunks of 80 MiB a worker grew by up to 398 MiB through zarr's pipeline, 277 with a step or a cut, and 197 for whole chunks, with or without a compressor. Two more copies for zarr were tried first, and were too few.

Through `h5netcdf` it grew by 1,162 MiB. The check of the file's version listed each of ten million positions, though such a file has only one version. It is now given one.

## Cost

Such reads are refused under limits that they used to pass.

## Tests

`tests/plan/cases_bounds.py`: `huge_chunks_in_fortran_order_stay_within_the_limit` and `huge_chunks_are_read_within_a_limit_that_has_room_for_their_copies`.
