# `eigh`, `svd` and `qr` of one large matrix

**Problem.** The modes of a covariance of 50,000 points were refused. So were the EOFs of 3,650 quarter-degree maps, whose
triangle of 102 MiB is too large for [the tree](tall-matrices.md). From 64 MiB to 1 GiB, every worker repeated the whole work.

**Options.** Only the last was built.

- Block Jacobi. It is all products, and one method serves both, but each of ten or more sweeps costs more than all of LAPACK's work.
- Splitting the spectrum by polar decompositions. It takes several times the operations, its sizes depend on the data, and a
  matrix that lacks rank needs more work for an orthogonal U.
- `svd` from `eigh` of the Gram matrix, which loses the small values, or of the doubled matrix, which costs eight times as
  much and mixes the null vectors.
- **Chosen:** LAPACK's own way, as one task on [the dealt matrix](large-square-matrices.md). Reflections make a band, divide and
  conquer solves it, and the reflections take its vectors back. A matrix that is not square is made a triangle first, which also
  gives `qr`. The kernels are NumPy's, so the secular equation is solved here, for many roots at once.

In divide and conquer each worker holds a few places of every vector, and makes the small problem's vectors for itself. So no
vector moves, and a merge takes three short sums. Every choice is made from numbers that one worker computed and all were sent.

## Accuracy

Twenty hard matrices of 900 square and a random one, on three workers: clusters, low rank, graded both ways, Wilkinson's, glued,
Hilbert's, and scales of 1e300 and 1e-300. The figures are the worst entry of any, in roundings.

| | Residual | LAPACK's | Loss of orthogonality | LAPACK's |
|---|---|---|---|---|
| `eigh` | 10 | 15 | 28 | 18 |
| `svd` | 52 | 74 | 247 for a matrix of ones, and otherwise 34 | 98 for that, and otherwise 117 |

## Figures

`benchmarks/analyses/dense.py` and `benchmarks/peers/peer_scalapack.py` at 4,000 square, in turns on the same three cores of a busy machine.

| Seconds | Ours | Threaded LAPACK | ScaLAPACK, 1x3 |
|---|---|---|---|
| `eigh` | 9.5, 8.6, 10.2 | 5.7, 5.6, 4.9 | 5.9, 5.2, 5.4 |
| `svd`, on a grid of 3x1 | 16.9, 18.1, 16.7 | 16.1, 15.2, 14.9 | 61, once |
| `qr`, on a grid of 3x1 | 5.5, 4.4, 4.9 | 3.3, 3.0, 3.1 | 1.8, 1.6, 1.7 |

Each column takes several sums down the grid and at most two steps across it. So a matrix that is not long now moves to the
squarest grid that is no taller than it is wide. By itself, in turns, that took `eigh` from 12.4, 11.4 and 11.4 s to 9.4, 7.9 and 9.9,
and `qr` from 4.8, 4.5 and 3.8 s to 3.0, 2.7 and 2.6.

On 4x8 and a quiet machine of 32 cores, at 3,000 square, which is about the least that is shared. In turns with 96a2bbe0, where every worker did all of it:

| Seconds | Before | Shared | Threaded LAPACK |
|---|---|---|---|
| `eigh` | 20.3, 19.1, 18.6 | 6.9, 6.4, 5.9 | 1.2, 1.1, 1.2 |
| `qr` | 6.6, 6.9, 6.3 | 3.1, 2.8, 2.8 | 1.1, 1.0, 0.9 |

The floor of the reduction is reading the matrix once for each column. Of 9.3 s of `eigh` under a profiler, a worker spent 2.9 on
that, 2.8 in messages and waiting, and 2.1 in products.

| Dry runs on 16x32 | Peak of a worker | Moved at most |
|---|---|---|
| `eigh` of 50,000 square | 0.52 GiB | 4,665 GiB |
| `svd` of 3,650 by 1,036,800 | 0.32 GiB | 428 GiB |

At the least limits that accepted them, 178, 203 and 224 MiB, workers grew by 144 for `eigh`, 150 for `svd` and 187 for `qr`.
Workers agree every 32 columns whether they have been cancelled, and Ctrl-C took at most 0.13 s. A worker that was killed in the
middle of `eigh` changed no bit.

## Wrong guesses

- That NumPy's `eigh` raises for a NaN. Only `eigvalsh` did, at sides of 40 and 400, and `eigh` gave NaNs. Ours do the same.
- That the factors could be cut evenly while the operand kept uneven cuts. The rule checker found the crash.
  Its mend changed only the plan's cuts and not the task's, so `svd` and `qr` of a slice such as `x[4:, :-4]` then ended the mesh.
  A second reader's random trials found that within 70 on each of six meshes. Both now take their cuts from one function, and 389 trials
  (13 kinds of matrix, four dtypes, scales of 1e-300 to 1e303, 2 to 9 workers, uneven and empty shards) were within 50 roundings.

## Not done

- Nothing was timed on more than 32 workers. On hundreds, the six small collectives of each column will take longer than the
  arithmetic, and a matrix of a few thousand square may be slower than on one worker. Reducing to a wide band first would cure that.
- A subset of the spectrum, and `eig`.
