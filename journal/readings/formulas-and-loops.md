# A fresh test of the compiled formulas, and of loops of small calls

A model that had written neither read the code, and compared random calls with NumPy 2.4 and xarray, on meshes of 3, 2x2 and 2x3.
Operands had 24 dtypes, both byte orders and special values, and were strided, flipped, transposed, uneven or empty.
A call was made again 25 calls later, to give its loop time to compile, and its bytes were compared.

| What was tried | About how many | Found |
|---|--:|---|
| Formulas, powers, searches, histograms, scans, masks, transposes and FFTs of singles | 1,800 | [No bins](../bugs/histogram-with-no-bins.md) |
| Group-bys, bins, resampling and fills, with and without flox | 230 | [`any` and `all`](../bugs/any-and-all-of-gaps.md), and [swapped times](../bugs/gaps-in-swapped-times.md) |
| Programs of views, reshapes and assignments in loops | 800 | [A hang](../bugs/write-through-one-element.md) |
| Lists of scalars: of 13 dtypes, with errors among them, after closing, after a kill, with recovery and with spill | One of each | Nothing |

Differences that were left:

- With flox, `first` and `last` of times ignore `skipna=True` for NumPy's arrays. We skip, as xarray does without flox.
- With flox, `std` of long doubles was 0 in some groups where we give NaN. In most of those, xarray without flox gives NaN too. The rest were not traced.
- `ifftn` of `float16` with `norm="ortho"` differed by 1e-4, relatively, which is within that dtype's precision.
- Knots of NaN in `interp`, and NaN as the fill of unsigned integers, are undefined.
- With numbagg, xarray widened the `max` of `float16` by bins. Without it, we agree.
