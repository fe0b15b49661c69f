# Old leads to wrong answers, tried again

A model took up these leads, which had no case. One [was a wrong answer](../bugs/gap-under-an-integer-scale.md), and is fixed.

| Lead | What was done | Outcome |
|---|---|---|
| An opened file, a view of it or a result from it is neither copied nor protected when the file is written over | Run with Zarr and NetCDF, both ways of opening, and our writers, xarray's, zarr's and netCDF4's, in 56 combinations. No worker was killed | The write succeeds, and every later read raises `StoreError`. None gave a wrong value |
| Variances of singles take one pass | Run on values of 288, along a split dimension, by group and over windows of 500. The table below has the errors | We were never less accurate than Dask. Nothing was changed |
| Rolling and coarsened medians of singles have another dtype | Run | xarray gives doubles only through numbagg. Without it, it gives our singles |
| `count()` over two `BinGrouper`s, and `np.unstack` of big-endian times | Run | Both have the reference's dtype |
| A bucket that is not listed trusts a replica's dates | Read | S3's replicas must keep versions, so they are listed or refused. A server that gives a new chunk an old date for another reason cannot be told from one where nothing changed |
| A version in a read-only store has no pin | Read | Its owner may remove it, and the reader then raises. Only a copy at every load would prevent that |
| A store's class may fetch chunks from elsewhere while files of the usual names exist | Read | Nothing tells it from a class that caches or decrypts. To read all such stores at once would stop those from streaming |
| MPI checks the order of messages by a hash of 23 to 31 bits | Read | It takes a mismatched program, and then a collision at odds of one in 8 million or less. A longer check needs a header on every message, which was not built |

The largest relative error of `std`, against doubles:

| Spread | Way | xarray with numbagg | Dask | Skerry |
|---|---|---|---|---|
| 0.1 | Whole | 3e-8 | 2e-5 | 3e-8 |
| 0.001 | Whole | 5e-8 | 5e-4 | 6e-6 |
| 0.001 | By group | 1e-4 | 3e-4 | 6e-6 |
| 0.001 | Rolling | 6e-8 | 1e-3 | 2e-5 |
| 0.0001 | Whole | 9e-9 | 3.5e-4 | 3.5e-4 |
| 0.0001 | Rolling | 4e-8 | 3e-2 | 2e-3 |
