# Scaled floats, unstacked times and a lone number given to h5py had the wrong dtype

Kind: wrong. State: fixed.

Found by model testers, as leads with no case.

## How they showed, and the fixes

- `sk.open_netcdf` and `sk.open_zarr` chose the precision of scaled floats by their scale, where xarray keeps the stored one if the fill value is NaN. Doubles with a single's scale were so rounded to singles. They now follow xarray.
- `np.unstack` of big-endian times gave scalars in that byte order, which NumPy's never have. Several results are now typed as one is.
- h5py was given our array of no dimensions as a scalar, which it wraps into a narrower dtype, where it clips an array. It now gets a scalar only for a scalar.

None has a cost. Two neighbouring leads were no faults of ours. Rolling and coarsened medians of singles are doubles only with numbagg or Bottleneck, and h5py's `read_direct` and `write_direct` raise `TypeError` for our arrays.

## Tests

`tests/io/formats/test_unpacked_dtypes.py`, `test_single_times_that_are_unstacked_have_the_native_byte_order` and `hdf5_narrows_our_arrays_as_it_does_numpys`.
