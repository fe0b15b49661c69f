# A function that changes an argument spoils later blocks

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

A climatology that was converted in place was converted again for each block. Separately, `h * h` wrapped for
`int16` under `vectorize=True`.

## Cause

A worker had one set of the arguments that were pickled with the function. `np.vectorize` passes Python's
numbers if there are no core dimensions, and we passed NumPy's.

## Fix

Each block gets copies of the arrays among those arguments (`ops/arguments.py`), in `map_blocks`, `blockwise`,
`map_overlap`, `apply_gufunc` and `apply_ufunc`. xarray's vectorised calls get Python's numbers.
With `vectorize=True`, and in `apply_along_axis`, the arguments are still shared between a worker's calls.

Dask passes NumPy's numbers, and with Python's, some functions that had run rightly raised (`1 / h` of a zero) or
silently gave the real part of a complex number (`h**0.5` of a negative). So where a call fails as it would in
`np.vectorize`, it is made again with NumPy's.

## Cost

One copy of each such argument for each block. A worker therefore holds a large table twice while the function runs.
Making it read-only instead would have stopped compiled code that demands a writable buffer.

## Tests

tests/api/adapters/cases_adapters.py: `map_blocks_gives_copies_of_small_arguments_too`.
tests/api/cases_values.py: `vectorized_function_of_elements_gets_pythons_numbers`.
tests/api/adapters/test_as_without_us.py: `test_no_block_sees_what_another_did_to_an_argument`,
`test_a_vectorized_function_that_needs_numpys_numbers_gets_them_as_with_dask`.
