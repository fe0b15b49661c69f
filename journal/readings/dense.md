# A fresh test of the large dense algebra

A model that did not write the code compared 341 calls with NumPy and SciPy, mostly at sides of 9 to 45, with the
size from which a matrix is shared lowered to suit. It found no wrong answer and no hang.

| Calls | What was tried |
|---|---|
| 132 | NumPy's functions: NaN and infinities in either triangle, singular matrices, seven dtypes, extreme scales, and right sides that are empty, stacked, lists or of the wrong shape |
| 103 | SciPy's: `assume_a`, `lower`, `trans`, `transposed`, `check_finite`, garbage in the unused triangle, and bad options |
| 66 | Meshes of `(7,)` and `(2, 1, 3)`, with sharded, replicated, partial, sliced and reversed input |
| 40 | Sides of 385 and 577 on meshes of `(5,)` and `(2, 2, 2)` that are not the default mesh |

At side 3,000, Ctrl-C came back at once at three moments of `inv`, and the mesh answered again within 0.35 s. `solve` was
right on two workers under limits of 200, 110 and 64 MiB, the last with spill.

## Fixed

- SciPy's `solve` and `solve_triangular` raised for a singular matrix with an empty right side. SciPy returns an empty
  result.
- A matrix of 44 MiB is not shared, so `solve` is refused under a limit of 100 MiB, where a larger one runs. The message
  said that a single matrix can be spread. It now says from what size. The choice itself may not follow the limit, since
  the bits would too.

## Differences that stay

- Rounding decides whether a matrix with two equal rows meets an exact zero, here as in LAPACK, so one may raise where
  the other does not.
- Where `slogdet` gives a logarithm of NaN, its sign may differ.
- SciPy's `det` is computed in double precision for every dtype, and does not overflow on the way.
- `solve_triangular` accepts an empty stack, which SciPy refuses.

## The test that kills a worker

It needs `on_failure="recover"`, since the default is to raise. But counting one recovery at the end also passed if the
worker died while the result was fetched, and comparing two runs passed if both were wrong. It now requires the recovery
by the time that `inv` returns, a new pid, and a small residual. Its timing, workload and seed are unchanged.
