# Kept sparse matrices crowd out work that fitted

Kind: promise. State: open.

Found by a model tester who wrote none of the library.

## How it shows, and why

P17, P102. Plain use, with a limit and no spill.

The tables of sparse matrices that have been used count as live arrays, and do not give way
(`driver/data/matrices.py`). With no array alive, work that fitted before is refused.

## What has been tried

No fix is in the library.

## Tests

`tests/driver/cases_caches.py`: `kept_sparse_matrices_crowd_out_work_that_fitted`.
