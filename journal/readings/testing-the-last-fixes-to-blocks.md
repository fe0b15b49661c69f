# A model's test of the last fixes to blocks, resumed jobs, pickled stores and cache folders

## Finds

The states are those at the time of the test. The entries of the bugs have the later fixes.

1. A function that worked in place was applied twice to half of the first block. Fixed.
2. With blocks of one day, the half is empty. A range over time is then 0 in silence, and a land mask on which all days agree is refused. A count beside a step that needs whole blocks is one block's. Open.
3. With `pure=False`, a function that writes a file for each block writes one more, for the half. Open; seen once.
4. A count beside data that keep time also stops those data from being read. Seen once.
5. A table in a folder named `run_` and 40 hexadecimal digits, within `NUMBA_CACHE_DIR`, is not watched. Open; seen once.
6. Integer scales and offsets of Zarr above 2**24 round otherwise than in xarray, and an integer scale alone may give another dtype. Open.

## What held

- 26 functions under `map_blocks`, in memory and on Zarr, with and without a template, were compared with NumPy and Dask. But for the above, only replaced counts, which are known, were wrong. Strings as data are refused.
- Seven calls of xsdba, xclim and rioxarray matched NumPy in two chunkings each.
- The advice for six forms of `axis` and `axes` could be followed, in dry runs.
- After four outages at opening, a resumed job replaced the earlier save and spared a later one.
- In 39 scenes, three kinds of copy of a Zarr dataset behaved as the original did.
- Ten functions that use Rasterio, pyproj, rioxarray, Numba or Matplotlib matched NumPy.

## Not tried

Buckets, archives that are large enough to stream, and a live run of the history checker.
