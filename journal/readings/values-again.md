# Reading the values and the readers again

A third reader went through what had changed since 212931b in `api` (handles, catching, xarray's adapters, the functions and the fits),
`ops/conservation.py`, `ops/magnitudes.py`, the order of collectives and the readers of files, and ran about 650 short scripts beside NumPy, xarray and Dask.

## What broke

| What | Kind | Where it is told |
|---|---|---|
| A file that was replaced gave 200 for 10 or 20, if it was opened by fsspec or obstore, through references, by another engine, or undecoded | wrong | [bug-stale-description](../bugs/stale-description.md) |
| A vectorised function's masked result became 0, and a NaN an integer | wrong | [bug-masked-result-becomes-zero](../bugs/masked-result-becomes-zero.md) |
| A NetCDF variable that ends before its unlimited dimension was scrambled | wrong | [bug-short-variable-is-scrambled](../bugs/short-variable-is-scrambled.md) |
| A handler around the whole job, a manager that came as an argument or an `ExitStack` missed errors; so did any handler, for four calls | wrong | [bug-errors-that-never-came](../bugs/errors-that-never-came.md) |
| A scalar wrapped in `flat`, `initial=`, a list or a NumPy array | wrong | The same |
| Two collectives could be swapped within one line | wrong | [bug-like-collectives-swapped](../bugs/like-collectives-swapped.md) |

All are fixed. None was new since 212931b.

## What held

- About 160 writes to selections, copies and results of xarray's, from Zarr, NetCDF and memory. Each gave what xarray gives with Dask or without chunks, or differs as docs/xarray.md says.
- About 50 of xarray's analyses, with and without Dask, flox and numbagg, and the chunks that a function gets after 50 operations.
- About 90 ways to pack, open and chunk a file. Of those that ran at 212931b, only the refusal that [bug-stale-description](../bugs/stale-description.md) records is new.
- About 45 badly scaled fits and spreads, with gaps and infinities. Where we differed, xarray was the less accurate, but for one: a trend through values of 1e305
  overflows, as docs/accuracy.md allows a sum to.
- The suites of xarray, NumPy, SciPy and scikit-learn, and the long form of tests/compat, all passed at 8863be6.
- The tests of catching and of the order of collectives pass on Python 3.12 and 3.13 too.

docs/limits.md and docs/accuracy.md list no wrong value. `np.errstate(all="raise")` still raises nothing on the workers, where NumPy would: the values are NumPy's own.

## A test that changed

`test_so_do_a_guard_of_the_whole_job_and_managers_that_catch_nothing` asserted the bug: that a handler which carries on around the mesh makes no call wait.
Its successor asserts the same of a handler that raises again, and of two more managers that catch nothing. A new test has the handler that carries on.

## A reading of those fixes

A fourth reader tried them with real s3fs, an HTTP server, and references that Kerchunk had made, in JSON and in Parquet. No data was lost.

| What | Kind | New? | Where it is told |
|---|---|---|---|
| A file replaced over HTTP, or an earlier version in S3, gave 40 for 10 or 20 | wrong | No | [bug-server-tells-no-version](../bugs/server-tells-no-version.md), partly fixed |
| A server whose ETag is not steady is refused | promise | Yes | The same, open |
| A short variable was still scrambled if it held dates or was transposed first | wrong | No | [bug-short-variable-is-scrambled](../bugs/short-variable-is-scrambled.md) |
| References in Parquet were refused if they held a chunk themselves, or lacked one | promise | Yes | [bug-stale-description](../bugs/stale-description.md) |
| So was a fresh, closed file whose variable had been given a `missing_value` | promise | Yes | The same |
| A call at a debugger's breakpoint unbound the stopped function's variables | crash | Yes | [bug-errors-that-never-came](../bugs/errors-that-never-came.md) |
| A handler that returns for some errors and raises the rest missed an unread one | wrong | No | The same |
| The arms of a conditional expression were taken for swapped collectives | promise | Yes | [bug-like-collectives-swapped](../bugs/like-collectives-swapped.md) |
| The trend through 1e305 | wrong | No | [bug-trend-overflows](../bugs/trend-overflows.md) |

These held:

- Twelve calls under `except Exception` gave the bits that they give without it, under a limit of 48 MiB, and a dry run counted the same bytes read.
- 2,400 random reads of short variables, and about 300 ways to write, open and chunk a fresh file, but for the one above.
- 300 ways to store a scalar. The journal records those that are refused. One of ours wrapped at an index that was an array of no dimensions, and now raises. A `timedelta64` is stored as its count, where NumPy refuses it.
- 82 of xarray's operations on eight kinds of variable, on two meshes, and 81 of NumPy's on eleven. Only a histogram with an infinite weight differed, in bins that NumPy's running sum makes NaN.

`np.errstate(all="raise")` breaks no promise: docs/accuracy.md said at 212931b that it has no effect on the workers, and the requirement is only that a function's own `np.seterr` costs no mesh.
The changed test of the guard is as strict as before, but for the one assertion that was the bug.

## A last reading

A fifth reader tried those fixes in turn, and the fix to probes. No data was lost.

| What | Kind | New? | Where it is told |
|---|---|---|---|
| On Python 3.13, collectives could still be swapped within some lines | wrong | No | [bug-like-collectives-swapped](../bugs/like-collectives-swapped.md) |
| A crowded listener could pass for a cut link | promise | Yes | [bug-probe-dropped-by-its-listener](../bugs/probe-dropped-by-its-listener.md) |
| Names that were picked point by point, and an empty selection of transposed dates, raised | crash | The first, at least | [bug-short-variable-is-scrambled](../bugs/short-variable-is-scrambled.md) |
| NetCDF 3 could not be read from a file object | crash | No | [bug-netcdf3-file-object](../bugs/netcdf3-file-object.md) |
| Turns at lines with two collectives each are refused | promise | Yes | [bug-turns-at-two-collectives](../bugs/turns-at-two-collectives.md), open |

These held:

- About 9,500 random selections through `_Unscrambled`, and 6,000 through a mesh, against xarray: packed, unsigned, boolean, big-endian, enumerated and complex variables,
  dates, characters and strings, in groups, with none to two unlimited dimensions, and cached or changed in memory. A variable of ragged arrays raises.
  An empty slice with a negative step, of names or dates that stay on the driver, goes wrong as it does for any of xarray's lazy variables.
- `_packing_in_hand` compares only dtypes and Python's own numbers and strings, which print alike in every process.
- A wait of 78 s for a rank that computed raised no alarm. Cuts at 28 s and at 33 s, either side of the listener's hang-up, were each reported 17 s later.
  No other caller stays silent within a handshake, and in each the listener speaks last, so one that is dropped calls again.

The new assertion of `test_a_damaged_message_is_never_believed` is stricter than the old, but for a whole copy of a message: it also looks at what was heard.
Without the body's checksum it failed in 5,254 of 20,000 trials, and with it in none. `wait_for_end` let through the `NoSuchProcess` into which psutil turns the error
once the process has gone, and now does not.
