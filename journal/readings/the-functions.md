# A third reading: NumPy's functions

After [the second reading](../maintainers-reading.md), another newcomer read `api/extras`, `api/standard`,
`api/protocols` and `api/array.py`. About 200 lines of suspect calls were tried on workers against NumPy, with nine kinds
of data (NaN, infinities, narrow integers and booleans among them) on ragged shards. Half were tried on partials too.
Each mend has a test that fails without it.

| What | Why |
|---|---|
| **`apply_along_axis`, and `apply_gufunc` with `vectorize`, truncated floats** if the function gave `0` for land | NumPy's loop ran on each block, and cast all its results to the dtype of its first. Now each line is stored as the whole result's dtype, and a float among integers raises |
| **`gradient(edge_order=2)` was wrong at both ends** for a step such as `np.int32(111_000)`, or an hour in nanoseconds | The step was squared as an integer |
| With `float32` steps or depths, those ends had only `float32`'s digits in common with NumPy's | The weights cancel, and were rounded in other places |
| **`trapezoid` summed the wrong axis** if `x` or `dx` had more dimensions than `y` | A negative axis was counted from the front of `y` |
| `sum`, `mean`, `cumsum`, `einsum` and the like ignored the wider floats of `out=` | NumPy adds in them. We added in `float32`, and cast |
| `mgrid[-80:80:0.1, ...]` missed the equator, and `mgrid[0:3,]` lacked a dimension | NumPy's grids do not round as its `arange` does |
| `x == range(6)` was a single `False` | A range was not an operand |
| `var(mean=)` ignored the dtype of the mean, and could add in too narrow a one | The dtype came from `x` alone |
| `logspace` paired an array of bases with the points | They belong on a new axis |
| `pad`'s `linear_ramp` of integers was sometimes one off | It had its own formula, which rounded otherwise. It now calls `linspace`, as NumPy's does |
| A write to `bytes.view(bool)` made every other byte 0 or 1 | Our booleans are nothing else. That view is now read-only |

Smaller ones: `subtract.reduce(x, ())` gave `x` itself, `correlate` of booleans gave `int8`, `array_equiv` rounded a
scalar to `float32`, `asarray([x, 2**60 + 1], "i8")` went through floats, and `diagonal` negated an unsigned offset.
`x.transpose(np.argsort(order))` and `np.ma.masked` as an operand raised obscure errors.

**Nothing depended on fusion or on a read.** About 65 calls on arrays of 701 by 611, from seven kinds of lazy
operand in three dtypes and placements, gave the same bits fused, unfused, and after a read. No plan was found by a
wrong equality.

`var` and `std` with an integer `dtype`, `arange` of complex numbers, and `cov` with `fweights` that are not whole
all differed too, and are now refused. An unsigned `ddof` no longer wraps round, nor does `einsum` into wider integers.

## Left

- `einsum` sums an index before it multiplies where it can, and `polyfit` multiplies by a pseudo-inverse. With
  infinities in the data, either may give an infinity where NumPy gives NaN.
- `round(s, 1)` of a `float32` scalar is a Python float.
- These raise, though NumPy takes them: `arange(stop=5)`, `roll` by a float, `tensordot` with its axes in an array, and
  `pad` with a float `stat_length`.
