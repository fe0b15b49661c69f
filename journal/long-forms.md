# What the long forms, and other versions, found

**Problem.** `make test` runs a sample: short forms, pinned versions, and 243 tests on the newest and oldest. Nobody had run the
long forms since the scheduler was rewritten, or all the tests on other versions. Everything here ran on a computer with a load of 80 to 250.

## `make thorough`

**It has still not run whole.** In 105 minutes, on five to nine processes and at two commits, 3,964 of its 4,831 tests ended. Left out were 789 of
the rule checker's 1,385, and 78 others: mostly of archives, the main job, workspaces, random programs and fuzzing. At the pace seen, the rest of the
rule checker alone would take four processes about four hours. `make programs`, its last step, has [a campaign of its own](random-programs.md).

| What failed | Cause | Now |
|---|---|---|
| A redistribution took two shards. `make test` saw this too | A shard whose pages had been given back went to the pool as a spare. The next exchange counted on it, and kept its source whole | Such pages are not pooled |
| A weighted `polyfit` of ten million points added 80 MB that nothing counted, and took tens of seconds | A read of three rows made a stream cut its tiles anew, to three rows each, and the tables of 800,000 tiles were cached | One tile is never thought wasteful. It adds under 4 MB |
| `cov` passed its bound by 1 to 2 MB | Its transposed operand had become a lazy stage, so the kernel no longer saw that both operands were one | The rule takes no transpose |
| A cut under MPI was reported after 31.5 s | The agent and the driver each tick once a second. A look that showed no turn lost a second, and the next, which showed two, did not make it up | It does |
| Loops of 50,000 turns left 100,000 nodes in the lineage | The exact count came just under the limit that its estimate had passed, and then nothing cut it | It is cut from three quarters full |
| A Slurm test read "pending" where it expected the next line | The test's own race | It passes over that line, under the same limit |
| A pair of placements on six machines added 27.5 MB, against 27.0 | Not known. It passed when run again, with other random pairs | **Open** |
| Two fuzzers: a header that gives a negative length, or one beyond any float, raises `ValueError` or `OverflowError` | Nothing checks a file's shape as it is opened. It should be a `StoreError`. These are what new seeds found, since the first run's report was lost | **Open** |
| Later, in `make suites`: 109 long tests of flox saw six numbers come to the driver | A table of groups was put on the mesh before `isin`, which then read each worker's count of distinct values | `isin` gets the driver's table |
| There too, `nan_to_num` of a number gave an array | It had been spelt out with `where`, to be compiled | It gives a scalar |

Two wrong guesses. We took `polyfit`'s 80 MB for LLVM being loaded, and `cov`'s excess for the first use of BLAS. A warm-up in the test would have hidden the first, and did not cure the second.

## Every test on the oldest and the newest versions

    make oldest TESTS="tests -n 5"    # Python 3.11.2, NumPy 2.4.1, xarray 2026.9, Zarr 3.1.6
    make newest TESTS="tests -n 5"    # Python 3.13, NumPy 2.5.5, xarray 2026.12, Zarr 3.5

Seven and fourteen tests failed. Three of each failed on every version: a new quick way to gather wrapped the indices that the checker of footprints makes up, where the other way refuses them.

- **`interp` on xarray 2026.12 loaded SciPy on the workers, and an archive was refused for memory.** xarray now wraps the function that we recognise. An unpinned install had that fault.
- The oldest versions could not be installed with Numba, so llvmlite must be 0.46. netCDF4 1.7.0 reads a chunk of the wrong size without an error, so it must be 1.7.6, which we have tested.
- Four tests leant on their Python's version: on `tarfile`'s filters, or on what a traceback quotes.
- On Python 3.13, two bounds on memory were passed by 1 to 1.5 MB, and one test of the store ran out of its 240 s. All three passed when run again, and none was explained.

The tests that had failed were run again on those versions. The whole suites were not.

## One failure of `make test` that is not explained

At a load of 245, `test_time_series_from_spilled_maps_keep_to_the_limit` saw a worker grow by 88 MiB, against a bound of 72. It then passed nine times, and in forty
runs of the same work the most was 38 MiB, nearly all of it while the array was first spilled. We guessed that the thread that drops pages had come late, but with it stopped the worker grows by under 45. **It is open.**

## Two more, in one run of `make release`

It stopped in `make test`, at 984b7fc, with other tests running beside it. The commit before the last source change had just passed all of `.ci/run`.

- The test of Ctrl-C at every point was wrong. At 4 of its 920 points the signal lands as a generator is finalised, so the library sends it again 10 ms later. If the
  work had ended by then, it escaped the test. The test now waits for it.
- A donated redistribution under MPI added 0.512 of a shard, against a bound of 0.5. It passed four more times, and **the cause is not known.**

## Two cores

Under `taskset`, 3,951 tests passed, and the same three failed. It took 36 minutes on cores that others were using, and 55 minutes of processor time.
So [the old aim of ten minutes on two cores](test-budget.md) is out of reach.

## The earlier audits' checks

All pass, but for four. Three are the [traps that the page of limits lists](../docs/accuracy.md#where-we-differ-from-numpy). The fourth calls `dask.compute`, and passes
[after `sk.compat.enable()`](patches-on-request.md#the-list-back-to-50).
