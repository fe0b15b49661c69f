# Kept sparse matrices crowd out work that fitted

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P17, P102. Plain use, with a limit and no spill.

The tables of sparse matrices that have been used count as live arrays, and do not give way
(`driver/data/matrices.py`). With no array alive, work that fitted before is refused.

## Fix

Before a batch is refused, the mesh's tables of sparse matrices are let go, and the batch is planned again.

## Cost

The next product sends its matrix again.

## Tests

`tests/driver/cases_caches.py`: `kept_sparse_matrices_crowd_out_work_that_fitted`.
