# A patch to NumPy, xarray or pandas does not reach the workers

Kind: wrong. State: fixed.

Found by the reader who wrote [this review](../readings/shipping-again.md).

## How it showed

After `xr.DataArray.std = partialmethod(xr.DataArray.std, ddof=1)`, workers used `ddof=0`. They also missed a function put into `np.linalg` or into one of
xarray's inner classes, `DataFrame.iteritems = DataFrame.items`, `tqdm.pandas()` for groups, and Matplotlib's cycle of colours. If a module of the user's made the patch, it was right at 212931b.

## Cause

Workers [no longer import the user's modules](module-run-again.md). Patches were looked for only in six classes and the modules that the function holds, and had to be the user's own code.

## Fix

`ops/shipping/patches.py` looks in every module and class of the well-known packages that the function holds anything of, for the names that its code uses. It also takes partial
functions, a method under another name, and the plain data of a class that is named. In xarray and pandas it takes any function of the user's that replaces one of the package's, named or not.
A wrapper made by `functools.wraps` goes by value, as its name led a worker to the original.
In the other well-known packages, a patch that only their own code calls is beyond what docs/numpy-functions.md promises.

## Cost

On a busy machine, pickling a function that uses pandas took 22 ms where it took 3, and one that uses xarray 6 ms. One that uses only NumPy took 3 ms, as before.
If a module's patch to xarray or pandas holds something that cannot be sent, such as an open log, workers import that module even for a function that never calls the patch. So it is refused if that import writes a file.

## Tests

`tests/api/test_patches_and_aliases.py`.
