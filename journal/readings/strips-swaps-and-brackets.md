# A reading of writes in strips, swapped transposes and bracketed quantiles

A model that wrote none of it tried what has changed since `444eece0`, on one computer. No loss or hang was found, and no wrong answer but in last bits.

## What was found

- **Quantiles of 64-bit integers beyond 2**53 may differ from NumPy's in their last bits.** Of 99 midpoints of 999 random `uint64`, 31 did, and as many at `444eece0`.
  `Quantiles.between` rounds both neighbours to doubles before it subtracts them, and NumPy subtracts first. It is left as it is.
- **An FFT of `float32[3, 500000]` along its first axis was refused** on two workers of 12 MiB, as needing 46.7 MiB. So it was at `444eece0`. With `Shard(0)` or `Shard(1)` stated, it runs.

## What held

Programs were drawn at random, with random placements, on meshes of 2, 3, 5, 2x2, 2x3 and 3x2. They had no limit, or one of 12 to 40 MiB, and 38 of 93 meshes spilled.
Most kinds took up to 12 dtypes, from `bool` and `float16` to `complex128`. Dates and durations were tried only in regions, appends and coordinates.
Wrappers showed that the new paths for strips, swaps, panels, FFTs in place, brackets, counting, compiled loops, one sender, nearest places and zstd were reached, though not by every program.

| Trial | Programs | Compared with |
|---|---|---|
| `to_zarr` of up to 30 MiB in huge chunks: shards, format 2, chains of codecs, big-endian, all fill, chunks beyond the edge | 147 | zarr's reading |
| Regions and appends, on and off the edges of such chunks | 76 | xarray's reading |
| An array with its own transpose, in two to four dimensions, with views and copies kept | 369 | NumPy's values |
| `qr`, `svd` and `lstsq` of 257 to 520 columns, some short of rank | 106 | Products, orthogonality, and NumPy's solutions |
| FFTs along other axes than the last | 252 | NumPy, within a tolerance |
| Quantiles of over 2**24 elements: ties, sorted, infinities and NaNs | 88, and 3 as above | NumPy's values |
| `unique`, `bincount`, `histogram` and `sort`, at the ends of each integer dtype | 193 | NumPy's values |
| Takes and transposes, with negative indices and strides | 195 | NumPy's values |
| `x[i, j] = values` with repeats, through views | 292, some skipped as too large | NumPy's values |
| `interp` by `"nearest"`, with ties, dates and places outside | 174 | xarray's values |
| Stepped reads of Zarr, and then a damaged file | 173 | zarr, or an error |
| `open_mfdataset` of 8 to 30 files that differ in length and packing | 78 | xarray's values |
| Loops of 6 to 18 steps of a stencil | 87 | NumPy's values |

Another 131 programs were refused with `PlanError` under a tight limit. Of those, 108 were of `interp`, where the ones looked at would have had workers import xarray.

Of 15,290 zstd frames that were cut, lengthened or had a bit flipped, each raised, or gave the true bytes, or, with no checksum, gave what numcodecs does.

A store of huge chunks was written over by its own flip, roll and sum, rightly. A region and an append whose operand raised left it as it was.
So did a region, an append and a replacement that met a limit on the size of files, and the mesh went on. `x **= x.T` with a negative power raised, and left `x` whole.
