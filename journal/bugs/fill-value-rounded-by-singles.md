# A gap in packed singles was read as a number

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

Land in `float32`, packed as `int32` with NetCDF's default fill value, read back as -2147483.8. The file is right. With a `float32` scale and no offset, xarray's reader makes singles first, and then misses the fill value. `sk.open_netcdf` was right.

## Fix

A variable that goes to a mesh is masked in a type that holds what is stored. Its dtype and other values stay xarray's. Plain xarray still misreads such a file.

The first guess was that the writer rounded the fill value. That fix was built, and changed nothing. The tester's case read back with plain xarray, so only a refusal
to write a sound file could have passed it. It now reads on the mesh, and no longer excuses an error.

## Tests

`tests/io/formats/cases_additions.py`: `a_gap_in_singles_that_are_packed_as_int32_stays_a_gap`. Siblings are in `test_meanings.py`.
