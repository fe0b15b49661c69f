# A reading of files, xarray and linear algebra

A newcomer read `interop`, `formats`, `api/files.py`, the driver's sources and sinks, `api/linalg`, `api/fft` and
`api/indexing`, and tried each suspicion on workers. About 150 xarray expressions in five dtypes were compared with
xarray on NumPy, several hundred packed NetCDF variables with xarray's decoding, and about 200 calls of algebra,
transforms and indexing with NumPy. Windows, chunks and joined files showed no fault. The faults were where another
library assumes something of us. None gave an error. Each has a test that fails without its mend.

| What | Why, and the mend |
|---|---|
| **`x.loc[{"lat": [...], "lon": [...]}] = v` set only the diagonal**, as did two masks. With an integer and a list, a square value went in transposed | xarray's adapter for the Array API hands its outer key straight on. It is now wrapped, like the one for reading |
| **`to_zarr(compute=False).compute()` wrote nothing**, nor did `to_netcdf` or `save_mfdataset` | We wrote the template and returned None, which Dask computed happily. We now return a delayed write |
| **`sk.to_zarr` into a store of xarray's left its consolidated metadata stale.** A replaced variable was read with the old scale, and a new one was not seen | The groups above the array are now consolidated again |
| **Adding an array to a group of Zarr 2 hid all the others** | It was written as version 3, with a second root. It now takes the group's version |
| Zeros that we wrote as Zarr 2, with xarray's names for dimensions, came back as NaN | zarr's default fill is 0, which xarray takes to mean missing. We now give none |
| `to_zarr(dtype=...)` was ignored, and a `variable` inside an array could delete its chunks | Both are refused |
| **`lstsq` in `float32` lost its rank**: a trend over 20,000 dates came out as 0.0075 and not 0.02 | The cut-off was the count of rows times the `eps` of `float32`. NumPy works in double precision, and now so do we |
| `eig` and `eigvals` of a real matrix often came in another order than NumPy's | The matrix was made complex first. Now only the results are |
| The fill of an `int32` with a `float32` scale and no offset came out as -2e8, not NaN | It was looked for after rounding. xarray does that too, so `xr.open_dataset` still follows it |
| `_Unsigned = "false"` was ignored | Only `"true"` was known |
| A `region` counted from the end went to the wrong place, in a store that only the driver can write | Its negative start was used as an offset |
| `np.delete(x, (), axis)` deleted everything | The tuple was taken for a key |

The first form of the mend for groups caught zarr's exception for an absent one. That made a cycle which kept
the written array alive, and the test of streaming caught it.

Three rarer ones now follow NumPy too: `pinv(rtol=None)`, `lstsq` with an `rcond` of 1 or more, and `rfftn` over one axis twice.

**Left.**

- A write that is cut off between replacing an array and consolidating its group leaves the copy stale.
  `zarr.consolidate_metadata` mends it. Given a store object for the array alone, we cannot see the group at all.
- `pinv` of a long `float32` matrix that lacks full rank keeps singular values that are only rounding. With its
  default cut-off NumPy often does too; give `rtol`.
- xarray takes other paths for any chunked array, so `interp` keeps `float32`, and `unstack` of booleans with gaps gives
  numbers. Assigning along a track is refused by xarray, and whatever would make booleans into objects is refused by us.
- An integer `scale_factor` gives `float64` in `sk.open_netcdf`, where xarray gives integers that may wrap round.
