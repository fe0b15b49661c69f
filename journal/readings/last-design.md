# A reading of the fixes that had had none

It was short, and made by running scripts. No existing test was changed, but for one more parameter in `test_state_of_packages.py`.

## What held

- **Strips of spilled products.** 362 random thick blocks had the bits of one call, under OpenBLAS's SkylakeX, Haswell and Sandy Bridge loops. This was tried on `_strips` and
  `gemm` alone. It rests on a worker's single BLAS thread: with four, most blocks differed.
- **Samples.** No refusal of right functions that use ctypes, Arrow, Pillow, Matplotlib, h5py, files or `np.empty`. pyproj and shapely were not installed.
  A sampled function is refused if a file that it reads changes between its application and its first run. The message then blames the library.
- **`Tiling.repeated`.** 84 runs, of seven uses, three chunkings and four limits, had the bits of those with no limit.

## What broke

- [NetCDF writes from several threads](../bugs/netcdf-writes-from-threads.md) crashed the script. Fixed.
- To store a [repeated function's result](../bugs/function-called-for-every-tile.md) refused jobs whose spill disk was small, and which had run slowly before. Fixed.
- [An object that a package makes when first needed](../bugs/options-set-at-import.md) lost the script's changes, with no error, if a helper made it (fixed),
  or if the function that used it did (open).
