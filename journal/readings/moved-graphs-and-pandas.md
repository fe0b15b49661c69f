# A reading of the fixes to moved Dask graphs, caches, templates and pandas

The scripts ran on a mesh of two local workers, and most ran at e7555b1 too. No worker was killed.

## What broke

No fix gave a new wrong answer. These are at 212931b too:

- [`save_mfdataset(compute=False)` lost old files when a later template could not be flushed](../bugs/later-template-loses-an-earlier-file.md). That is fixed.
- [pandas misreads a list of our scalars](../bugs/pandas-misreads-a-list-of-scalars.md). That has since been fixed.

[The check of a moved Dask array](../bugs/dask-array-read-unchecked.md) misses two more kinds of graph than its entry had said. They have been added there.

Two calls that ran at e7555b1 now raise `TypeError`: `np.equal(series, t)` for a single time, which had been False even where they were equal, and `searchsorted` of times in a series of numbers.

## What held

- 31 kinds of graph over Zarr and NetCDF, inlined, optimized, both or neither. Each was right, and left Dask's own array as it was. But for the gaps above, each was refused once its source had been replaced.
- Chains of 1,000 layers, tasks nested 240 deep, 40,000 chunks, fields of records, and arrays from Dask's tables and bags.
- 482 random selections with negative steps, lists, masks and empty sides, after each of which one chunk was changed. A read was refused exactly if it needed that chunk.
- Nine kinds of coordinate through `CacheStore` and `simplecache::`, in both Zarr formats, with no needless refusal.
- 6,021 expressions that mix our arrays with pandas or with xarray's indexes, compared with NumPy's. None that was right at e7555b1 is now wrong.

## Leads

- h5py ends the script with a segmentation fault as it closes a template that it could not flush. It does so in plain xarray too. The old files had been put back by then.
- `table.assign(z=x.max())` makes a column of objects that holds our scalar.
- For a few lazy selections of that random run, xarray alone differed from NumPy. They were left out.
