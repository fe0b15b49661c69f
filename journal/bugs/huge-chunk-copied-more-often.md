# Reading a huge chunk passed the limit by one or two chunks

Kind: promise. State: fixed.

Found by the reader who wrote [this review](../readings/openings-and-buffers.md).

## How it showed

Chunks of 200 MiB were read to spill under a limit of 380 MiB, near the least that allows them. A worker passed it by 410 MiB for Zarr 2 in Fortran order, by 222 for Zarr with no compressor,
by 210 for every second element of a Zarr array, and by 187 through xarray's engine `h5netcdf`. 64 are allowed. The figures were the same at e7555b1, before every chunk had a buffer.

## Cause

There were three.

- `read` in `driver/data/sources.py` counted two copies of a chunk for every reader. zarr's own pipeline and `h5netcdf` hold three.
- Our own decoder kept a chunk's stored bytes to the end. So it held three too, for gzip and for a chunk that is cut. It left a read with a step to zarr.
- The chunks that were already in the spill file stayed mapped, up to half the unused memory, while the next one's buffers grew.

## Fix

Each kind of `File` says how many `copies` it holds, and the plan counts those. The first 16 MiB of a third are left to the margin, so no plan of ordinary chunks changes.
Our decoder frees the stored bytes after the first codec, and takes steps itself. A chunk of over 16 MiB is unmapped once it is in the spill file.
zarr decodes straight into our buffer. Its threads may free theirs late, so a copy of its result was sometimes a fourth: the test failed in 3 of 16 runs on crowded cores, and now in none of 24.

Near the least limit that allows them, chunks of 80 MiB now pass it by 30 to 57 MiB: in Fortran order, transposed in shards, with three filters, with gzip, cut, with a step, and through `h5netcdf`.
Chunks of 250 MiB pass it by 44: raw Zarr, raw and deflated NetCDF, and `h5netcdf`.

## Cost

A read by zarr's pipeline or through xarray's layers is refused unless the limit is three chunks less 40 MiB. It was two less 24.

## Tests

`tests/plan/cases_bounds.py`: `huge_chunks_stay_within_the_limit`.
