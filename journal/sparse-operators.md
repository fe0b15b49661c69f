# Sparse operators are placed once

## The problem

Twenty steps of `x + 0.1 * (A @ x)`, with a million rows, took 17.2 s on four workers, which is 112 times SciPy's 0.15.
Each product converted the matrix, pickled it into a function that the lineage kept, and gathered the vector on every worker.

## The choice

The matrix is cut by rows to match the array, and uploaded as ordinary values, which spill and recover like any others. Each worker
is sent just the elements that it lacks. Rows keep their order of summing, so the bits are SciPy's. A dimension that was made by merging
split ones is renumbered in the matrix, so maps need not move.

Nothing tells us when a user changes a matrix. The options were:

| Way | Why not |
|---|---|
| Trust its identity | Stale after `A.data *= 2` |
| Make its arrays read-only | Breaks the user's next write, and misses older views |
| A checksum | Reads the same bytes, and can collide |
| Ask for an operator object | Existing scripts stay slow. The solvers do have one, and compare once |
| **Compare with a copy** | It costs a copy in the script, and 4 ms for 64 MB, beside the workers |

## Figures

On three workers, sharing three busy cores with the script: 0.68 s for the first twenty steps, which place the matrix, and then
0.30 and 0.39, against SciPy's 0.12 to 0.14. The script grew by 128 MiB, then 11, then nothing. The comparison is the floor, at about
two thirds of SciPy's product. Threads could share it, but there were no idle cores to show that on.
