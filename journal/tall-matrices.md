# Factorising tall and wide matrices

**Problem.** EOFs are the SVD of a matrix of time by space: thousands by up to a billion. No worker can hold it.

**Options.**

- The eigenvectors of the Gram matrix, or Cholesky QR. One product, so by far the fastest, but it squares the
  condition number, and anomalies are rank deficient by construction. Not built: `svd` must be as accurate as
  LAPACK's. Analysts who want it can write `eigh(x @ x.T)`.
- TSQR with `np.linalg.qr` on each block. It forms each block's Q only to multiply it again, makes several
  copies of the block, and LAPACK takes a narrow block a column at a time.
- TSQR that keeps Householder vectors, found by halving the columns so that most of the work is matrix
  products. Built. The vectors are written where the result will be, and going back down the tree overwrites
  them with Q times the small factor, so the SVD's U costs no more than Q.

**The tree** needed no new communication. Each level is one kernel and one exchange to cuts in which
half of the parts are empty. It merged four triangles at first, but then one worker could hold all of a matrix
four times as long as wide, so it merges two.

**Memory**, as real memory on 2x2 and in shards of the operand, with U included: 1.31 for 200,000 by 320, and
1.73 for 800 by 80,000. The excess is the triangles: an eighth of the rows, and then an eighth of those.

**Still weak.** Every worker repeats the SVD of the last triangle. A short side over about 2,900 (`float64`) is
refused unless the shards are eight times its square.

The speed has not been measured on a quiet machine. `benchmarks/analysis_functions.py` times it against NumPy.
