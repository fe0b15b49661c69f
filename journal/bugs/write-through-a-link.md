# A write through an HDF5 link overwrote another variable

Kind: lost. State: fixed.

Found by a model tester.

## How it showed, and why

With h5netcdf, a write to `sst` in a linked group changed the main file's `sst`, with or without chunks. The library gives a linked variable its name in the other file, and the workers filled the variable of that name in the draft.

## Fix

A file that takes values from other files is not changed at all. Asking HDF5 which file the variable is in would have mended this case. But the linked file has no draft, so a failed write would have spoilt it, and a relative link would have been sought from the draft's folder.

The cost is that an append which touches no link is refused too. With no h5py the links cannot be listed, and the netCDF library writes through them, as it does for xarray alone.

## Tests

`writing_a_linked_variable_spares_its_namesake_in_the_main_file`.
