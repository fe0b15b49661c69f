# An order of adding that tiles cannot change

## The problem

A sum's bits followed the tiles of its shard, and a product's the blocks that BLAS was given. A stage that
chose its own tiles, or computed only the slice that was asked for, would have changed the answer.

## Sums

| Option | For | Against |
|---|---|---|
| Fixed tiles for every reduction | No new kernel | A stage could tile only as its reductions do, and two of them over different axes could not share one |
| Exact or binned sums | Any order at all gives one answer | Three accumulators for each element of the result, and special cases for NaN and extreme exponents. Not built |
| **A binary tree over the indices** | Any aligned run of a power of two terms can be summed alone. The error grows with the logarithm | Tiles along a reduced axis should be powers of two, and hold a total for each level |

The tree is in `worker/loops/trees.py`, compiled three levels to a pass, and in NumPy with the same bits.
Two more things had to be fixed before bits were the same everywhere. Which of two NaNs survives an
addition is up to the loop, so every result's NaN is made the usual one. And `max` takes `0.0` to be above `-0.0`.

## Products

BLAS gives other last bits for an element according to where in a block it falls. Most products keep
fixed blocks, and so end a stage. A *short* one, of at most 64 terms and rows, such as the main job's
update, has a kernel of our own: rounded products, added one by one. It uses no fused multiply-add, so that
NumPy can give the same bits until the loop is compiled. That costs up to half the peak rate, and buys one pass
over the ensemble for the analysis and all the diagnostics together.

## A wrong guess

The kernels were written on a Xeon, for 512-bit vectors and with a mask on every load. We took it that
LLVM would split them well enough for other processors. On an AMD EPYC with AVX2, the product's 16 totals
did not fit in the registers, and masks are slow. Milliseconds of one worker for each cycle, at "medium" on 4x8:

| | 512 bits, masked | The processor's width, masks only at a row's end |
|---|---|---|
| The product | 68.5 | 37.9 |
| Four sums over members | 53.6 | 37.9 |
| The whole warm `run`, s | 5.05 | 3.72 |

Each column is one run. `max` still goes through NumPy, at 15 ms.
