# Leads on values

Each was run once beside NumPy, on two workers. Earlier ones are in [the suspects](../suspects-values.md).

| Lead | Result |
|---|---|
| `s /= masked`, `np.divide(masked, tiny)`, `DataArray % masked`, and NaN over a masked array | [Fixed](../bugs/product-with-a-masked-array-is-plain.md) |
| `diff(x, np.int8(2))`, and a rolling sum of `uint8` | They do not reproduce |
| `integers * TimedeltaIndex`, and `np.maximum(x, Series)` | [Fixed](../bugs/our-numbers-beside-pandas-raised.md) |
| `histogram` with one edge and weights | It once raised `IndexError`. On one worker it does not reproduce |
| `select([b], [300], bytes)` | [Fixed](../bugs/select-wraps-a-choice.md) |
| `Timestamp + integers` | [Fixed](../bugs/integers-added-to-a-timestamp.md) |
| `hypot` of a signalling `float32` NaN and infinity | Ours is infinite, as for a quiet NaN, and NumPy's is NaN. It is [on record](../bugs/references-at-fault.md), with a case |
| A mask may not outlive its source | It does not reproduce. After `sk.save`, or `persist` of the array, a slice or a `DataArray`, a sum was right with the source deleted and a worker killed. After zarr's own assignment over the source it raises, as with no mask |
| `pd.isna([a DataArray of no dimensions])` is false for NaN | No bug of ours. It is false for one that holds NumPy's too, as pandas does not look inside |
| `view` of a big-endian date | [Fixed](../bugs/time-scalar-kept-its-byte-order.md) |
| A sum of integers gives NaN for an empty group | That is xarray's rule, with flox and without. Only with `UniqueGrouper(labels=)` of our labels do we differ: NumPy's get the least integer, Dask's 0.0, and ours the NaN that xarray asks flox for. A sibling with `fill_value` is [fixed](../bugs/empty-group-summed-to-the-least-integer.md) |
| A `memory_limit` just under `ulimit -d` | [Fixed](../bugs/limit-just-under-a-cap.md) |
| `xr.concat` with Dask 2027.1 | [Fixed](../bugs/concat-with-the-newest-dask.md) |
| `DataArray(integers * masked)` stays integer | [Partly fixed](../bugs/masked-integers-stayed-integers-in-xarray.md) |
| `std` of a column of NaN with `mask=False` | NumPy's 0 is [its own fault](../bugs/references-at-fault.md). It has a case |
| `isinstance` of SciPy's `RegularGridInterpolator` | [Fixed](../bugs/scipys-interpolator-was-not-ours.md) |
| `gsw.geo_strf_dyn_height` had not ended after three minutes | No hang showed. For 3, 30 and 300 casts it was right, and took about 9 ms for each |

582 random programs ran at d390d9e2, on seeds from 137000000. None gave a wrong value. Two differed from their dry runs, for [a leak](../bugs/ctrl-c-kept-an-array-alive.md) and for [the panels of `cov`](../bugs/dry-run-missed-covs-panels.md).
