# Leads on values

Each was run once beside NumPy, on two workers. Earlier ones are in [the suspects](../suspects-values.md).

| Lead | Result |
|---|---|
| `s /= masked`, `np.divide(masked, tiny)`, `DataArray % masked`, and NaN over a masked array | [Fixed](../bugs/product-with-a-masked-array-is-plain.md) |
| `diff(x, np.int8(2))`, and a rolling sum of `uint8` | They do not reproduce |
| `integers * TimedeltaIndex`, and `np.maximum(x, Series)` | They raise `TypeError`, and give no value. Not fixed, and no case yet |
| `histogram` with one edge and weights | It once raised `IndexError`. On one worker it does not reproduce |
| `select([b], [300], bytes)` | [Fixed](../bugs/select-wraps-a-choice.md) |
| `Timestamp + integers` | [Fixed](../bugs/integers-added-to-a-timestamp.md) |
| `hypot` of a signalling `float32` NaN and infinity | Ours is infinite, as for a quiet NaN, and NumPy's is NaN. Not fixed, and no case yet |
| A mask may not outlive its source | It does not reproduce. After `sk.save`, or `persist` of the array, a slice or a `DataArray`, a sum was right with the source deleted and a worker killed. After zarr's own assignment over the source it raises, as with no mask |
