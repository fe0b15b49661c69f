# Auditing a user's function on real blocks

## The problem

A worker may lack a setting that the script has made, as in a C library. The old check tried the function on made-up data, in forks of both sides.
It missed settings that only real data meets, and refused functions that index a table with their data. With the audit, and the mirroring of state still
in place, 13 `wrong` cases about state and 3 needless refusals of `tests/api/cases_shipping.py` passed.

## The design

Every block passes an observer on its worker, which writes a share of the blocks, with their results, to a temporary file. Each question to the workers
ends with a verdict: the script fetches those blocks and computes them again. A failure becomes a fault of each value that came from that call.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where do blocks come from? | The real run | Reading slices at the call is not lazy, and reads files twice. It was not built here |
| Where do they wait? | On disk | In memory, a chunk and its result would break the bound |
| When does the script compute? | Once the workers are idle, in the thread that waits | A thread beside the script would run the user's code while the script changes what it uses. So the audit's time is added to the job's |
| Which function? | The script's own, if it would be captured the same now. Otherwise the workers' copy | The script's own alone gives false alarms in any loop over a global. The copy alone cannot see what pickling changes |
| Where does the copy run? | In the script's process | A fork can hang in OpenBLAS or OpenMP |
| How close? | 1e-6 of the element plus the block's median, or 1e-4 for `float32` | A share of the maximum lets one fill value hide everything |

Two further steps can only excuse a difference. The script repeats the block, and passes a function that does not repeat itself. It also flips the operands' last
bits, and allows 64 times what that changes, since a residual or a chaotic map magnifies another processor's rounding. Round numbers are not flipped, as they may be labels.

## Cost

Four workers on four cores of a machine with a load near 40, so whole runs varied by more than the audit costs. The verdict was timed by itself.

| Job | Wall time | Verdict |
|---|---|---|
| `a + 1` on 100 by 100 | 32 ms, and 26 ms before | 16 ms |
| A stable sort of 3.2 GB, three runs | 12.2, 9.8, 8.5 s | 0.16, 0.19, 0.13 s: 1.3 to 1.9% |
| A sort of 8 GB, streamed, two runs | 11.3, 10.9 s | 0.14, 0.13 s: 1.2% |
| `percentile` of each of 400,000 lines | 9.4 s | 0.28 s: 3.0%, which misses the target of 2% |

The first version, 4ae9262f, allowed every job 0.2 s. That was 0.26 to 0.29 s in all, up to 3.3% of the sort. Now only a function that takes under 2 s gets that.

## What went wrong on the way

- A function that calls `sk.exp` was taken for part of the running read, used the mesh, and was audited without end. It now gets NumPy's arrays, as on a worker.
- A function that caught a cancellation returned a stand-in, whose audit failed that call for good. Cancelled work now leaves no evidence.

## What is left

- It is a sample. A hidden setting that the script undoes between the call and the read is not seen either.
- While the workers' copy runs in the script, its folder, environment and options are in place for the script's other threads too.
- A write straight into its target, with no draft, has stored its elements before the verdict refuses it.
- A function that ends its process, or calls Skerry from a thread of its own, only in the script, is not guarded against.
- A script on another processor was imitated by changing last bits, and not run.

[A later reading](readings/audit.md) closed the second and third of these, and narrowed what excuses a difference.

## A read from another thread

Two tests of this passed alone and failed in the whole suite, where xclim had been imported. It keeps its options in variables of the context, so a pool's thread saw others.
The function then seemed to have changed, and `"auto"` let it pass unaudited. An application now keeps the variables of its call, and its audit has those.
Settings in a `threading.local`, such as scikit-learn's, still have that effect if they are not the defaults.
