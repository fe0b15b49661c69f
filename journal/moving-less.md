# Moving only what is needed, and only once

Each figure is the busiest link in `benchmarks/analyses/cheapest.py`, on 16x32, before the prices and routes were changed.
Each row's change touches no other row.

| Change | Case | Before | After | Bound |
|---|---|---|---|---|
| A worker reduces only the groups that it has, and those rows are then reduced by group | Sums by month, of hours | 96.8 MiB | 15.8 MiB | 15.8 MiB |
| | Sums by year, split by time | 1.37 GiB | 112 MiB | 113 MiB |
| A worker fetches only the rows that it repeats | `x - climatology[month]`, of hours | 96.8 MiB | 15.8 MiB | 15.8 MiB |
| A table is small if it is small beside the shards | An 80 MB table | 2.98 GiB | 78 MiB | 78 MiB |
| An FFT takes whole axes first, and makes whole only the axes that are left | `fft2` by columns | 2.44 GiB | 1.22 GiB | 1.22 GiB |
| | `fftn` of pencils | 3.81 GiB | 2.00 GiB | 4 GiB |
| | `fftn` and back | 7.75 GiB | 3.99 GiB | 4 GiB |
| A merged dimension is rolled digit by digit, with carries | `roll` with no axis | 2.89 GiB | 156 KiB | 156 KiB |
| A reshape to unrelated sides stays split by rows | | 2.89 GiB | 1.44 GiB | 1.49 GiB |
| `gradient` assigns its ends | | 3.97 GiB | 15.8 MiB | 15.8 MiB |
| Common steps are found but for dimensions of length 1 | `(x - mean) / std` | 47.9 MiB | 32.0 MiB | 31.7 MiB |
| A panel's later readers go while it is there | Three quantiles | 4.49 GiB | 1.50 GiB | 1.55 GiB |
| A formula is computed on its array's panels | Median absolute deviation | 3.00 GiB | 1.50 GiB | 1.55 GiB |
| A product of low rank is computed where it is wanted | `c - u @ v` | 1.45 GiB | 24.4 MiB | 24.4 MiB |

## Choices

**Remembering moved copies** was the first idea for loops: an array would switch layout once its moves had cost as
much as a switch. Layouts fix bits, so they would then follow from history. Every change here is instead a rule of
shapes and codes, or a pass that changes only routes.

**A product cannot simply be made elsewhere,** since BLAS rounds an element by its place in a block. One of at most 16
terms now takes the compiled loop of the short products, in which each element has its own order. A deferred
product would have given one array two values.

On three workers, a product of 4,000 by 9,000 with 2 to 16 terms took 17 to 30 ms, against BLAS's 53 to 57. In busier
runs it was 34 to 52 against 71 to 85. Until the loop is compiled NumPy stands in for it, and its temporaries were
at first as large as a shard: a first call took 330 to 690 ms against 110 to 155. The test of undeclared memory found
that. In pieces, a first call took 29 ms.

**`gradient` first assigned its ends as a user would.** Such a write is admitted only if its whole array could be stored, so a slice of a
gradient was refused at 10 MiB and accepted at 9. It now makes the new value directly.

**Unrelated radixes** could have met in one exchange, with strided runs of their least common multiple. Choosing a
plain result needs no new arithmetic, and sends the same bytes.

**Panels are shared** only where that holds no more: if the later reader's result is small, or if a formula would have
been stored anyway. Two sorts of one array still move it twice.

## Not reached

- **Eleven lagged products** send 11 times their bound. One move to whole lines would serve them all, but no single
  lag is cheaper for it, and the sums would round otherwise. So the choice would depend on the calls before.
- **`a.astype("f8") + b`** sends twice its bound if `b` is the one that the rule moves. The two are equal in shape and
  dtype, so only their history tells them apart. If `a` is the one, it now travels as singles.
