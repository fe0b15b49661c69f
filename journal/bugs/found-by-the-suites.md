# Three failures in other packages' suites

Kind: promise. State: fixed.

Found by [other packages' suites](../../tests/suites/README.md).

**A setting with a coordinate on the mesh.** `interp1d(da.x, da)` could not be pickled if `da.x` was NumPy's but had such a coordinate. Every function of
`skerry.scipy` now takes only the numbers of a direct argument. An object of xarray's inside a tuple, list or dict may be meant for the user's function, so it is read whole.

**SciPy's bits at scattered points.** The corners were added by `sum`, in a tree. They are now added in SciPy's order. Times of `interpn` on two workers, against
the old code in alternate runs, for four cases from 1,000 to 300,000 points:

| Way | Time, new to old |
|---|---|
| Weigh each corner by itself (b5d65ba9) | 1.1 to 1.8 |
| The same, with the corners' axis after the points' (f683db10) | 0.8 to 1.9 |
| **Weigh all at once, and add the slices** | 0.9 to 1.1, and up to 1.4 for the case of 11 ms |

**FFTs with `out=`.** In NumPy's suite, a call with `out=` stays with NumPy, so eight tests compare our bits with NumPy's. We take first the axes that move nothing.
The largest difference was 5.7e-14, where the largest element is about 200. On the mesh, calls with and without `out=` have the same bits, which is now tested.
The eight are listed as expected failures. The manual had no tolerance for FFTs, and now has one.
