# Checking the pages against the code

**The problem.** `make site` runs each page's examples, but nothing checked the prose around them. A
reader who had written none of it went through every page. Behaviour was tried on real workers, and on
`skerry up`'s cluster; constants were read in the code; and measured figures were compared with
`benchmarks/results.json` and this journal. What takes real machines or a campaign, such as cuts and
power loss, was checked by reading the code and finding the test, and was not run again.

A *claim* here is a sentence, a table's row or an example, counted by a script. There are 1,331, and
a few of those say nothing that could be wrong.

| Page | Claims | What was wrong |
|---|---|---|
| README | 56 | "Dtypes are NumPy's" overlooked `eig`. "Never gathers" overlooked code that begins with `np.asarray`. An extra was left out |
| examples/README | 7 | It installed `skerry` by name, which is not published. Results go to a temporary store |
| accuracy | 44 | **Code:** `cumsum` lost the sign of -0.0, and a write to `x.conj()` neither showed in a real `x` nor raised. The exceptions to NumPy's dtypes were not given |
| api-numpy | 5 | **Code:** `logspace` and `identity` took no `placements=`, and `intp` and other dtypes were missing |
| array-api | 19 | Nothing. Run again: 1,336 passed and 30 failed, one better by chance; NumPy's figures repeated |
| clusters | 78 | **Code:** `skerry run --cluster` demanded Ray on the driver, and `--name` was not remembered |
| deployment | 43 | A mesh too large for a Slurm job fails after two minutes, and does not wait out the job. A path |
| explain | 34 | `local_map` is refused, and not merely stopped at. Both tables repeat to the byte |
| failures | 34 | **Code:** a worker that was killed while idle was blamed on a line that had finished |
| from-dask | 37 | "Nothing is computed twice": a cheap formula or a streamed file may be |
| memory | 55 | The table of exceptions lacked 13 functions, and six of its rows were up to 0.9 shards low |
| numpy-functions | 45 | **Code:** `sk.sum(x, out=...)`, `sk.add.at` and `x.astype(dtype=...)` were not "the same call", and an empty `median` warned. Its figures for `rfft` disagreed with memory's. It did not list the calls that read an array |
| placements | 39 | "The plan that sends least" was false for products. **Code** too: [`x @ x.T` sent 3.6 times too much](rules-as-data.md) |
| reliability | 52 | "Unlike processors" are one processor, held back |
| transports | 41 | "Twice as long or more" was 1.98 |
| tutorial | 49 | "Change nothing else" on a cluster, though it kills a worker by its pid |
| watching | 37 | **Code:** for 2.5 s after a mesh closed, the next could not have its live page's port |
| xarray | 31 | `xr.map_blocks` does run. Dimensions after a `groupby` may be in another order than with flox |
| data, saving | 49, 40 | Nothing, but they claimed stores that had never been tried |
| scaling | 62 | Its commands and options exist. Its figures were left to those who were measuring them again |

Nothing was wrong in adding-an-operation (30), api (14), architecture (55), commands (1),
from-dtensor (27), index (16), indexing-and-sorting (44), journal (2), local-map (33), pictures (46),
recovery (46), rules (55), security (31), troubleshooting (63) or writing-docs (11).

`make test` passed from a clean copy under Python 3.13 as well as 3.11, and the README's example ran with
no extras, on NumPy 2.1.

## What could not be checked

These are now marked as untested on their pages, beside the systemd unit, KubeRay and RDMA, which were already.

- Processors other than x86-64, and a cluster of truly unlike ones.
- Real S3, `gs://`, `az://`, fsspec's remote URLs, Icechunk, and a real shared file system.

The forty drivers' figures in clusters.md are recorded nowhere else, so there was nothing to compare them with.

## Analysts' idioms

About 800 lines of everyday NumPy and xarray were run on a mesh and off it, with every read by the driver
counted; 380 of them also in a dry run at 13 GB, and under NumPy 2.1. Plain arithmetic and statistics
showed no fault. What the random programs had missed was *the type of an argument*:

- **`quality == Flag.GOOD`, with an enum from the script, failed the mesh**, as no worker could unpickle it.
- **`np.tril(x, k)`, with `k` a scalar on the mesh, lost the mesh for good.** Pickling failed while the
  batch was being sent, which tears the record. A generator's arguments are now pickled on the user's line.
- `np.nan_to_num(x, nan=np.nanmean(x))` raised.

**NumPy's signatures.** The standard makes `dtype`, `repeats` and others positional, and has no `out=`.
Rewriting every signature would have made two lists to keep in step. Binding each call to see which form
it has would cost every call. So ours is tried first, and only after a `TypeError` do we ask whether the
call fits NumPy's alone, and give it to the adapter that `np.sum(x)` already goes through.

**`x @ x.T` with long rows split.** Letting the bytes decide between operands of one size was timed on 4x8,
on an idle 32-core AMD EPYC, three runs each.

| `x` | GiB sent, before and after | Seconds before | After |
|---|---|---|---|
| 7,300 by 64,800 | 109.3, 19.5 | 18.8-19.9 | 11.6-13.2 |
| 2,400 by 175,000 | 22.0, 7.4 | 5.2-5.6 | 4.5-4.9 |
| 2,400 by 64,800 | 8.2, 3.6 | 1.9-2.1 | 2.0-2.2, a little slower |
| 1,000 by 64,800 | 3.4, 1.2 | 0.74-0.82 | 0.71-0.76 |

**NumPy's own `shuffle`** swaps rows through views, and so lost some. We first wrote that nothing could
be done, as the call never reaches us. But it warns before it writes, and the warning is now an error.
A filter set at import would lose to a script's `filterwarnings("ignore")`, which is just when the loss is
silent. So `len(x)`, which `shuffle` calls first, puts ours back in front. Refusing the swap itself
would come one write too late.

**Left as they are.** `np.mean([x, y], axis=0)` never reaches us. Weighted quantiles use NumPy's
own code on whole lines: a distributed running sum could differ in its last bit, and pick a neighbour.
