# What refusing in place of guessing cost

**Problem.** Declared imports, the audit, the sandbox, file versions, the new writers and the store's second format all went in at once.
None was meant to gain speed. We wanted to know whether they had lost any.

**Method.** 1df7273 and a176893e ran in turn, on a machine with no other work of ours. Every run is here, in seconds.

| Job | 1df7273 | a176893e |
|---|---|---|
| The main job at "medium", on 4x8 workers, with seed 5108 | 6.19, 5.76, 5.26, 5.42, 5.53 | 5.88, 5.11, 5.09, 5.12, 6.03 |
| A quantile over time, of a 1 GiB archive on 16 cores | 1.32, 1.24, 1.31 | 2.72, 3.26, 2.74 |
| Resampling it | 1.29, 1.26, 1.35 | 1.14, 1.68, 1.26 |
| Rechunking it | 2.65, 2.08, 2.14 | 2.09, 2.52, 2.19 |
| A rolling window over it | 2.56, 2.34, 2.94 | 2.97, 3.81, 3.57 |

The main job had one checksum in all ten runs, and its ranges overlap.

**The quantile and the rolling window were slower, and we do not know why.** On a busier machine and a later commit, the quantile took 1.9 and 1.7 s,
beside 2.1 and 1.8 s for 1df7273. Dask's side of these jobs did not run, for want of a package.

**Run again at ccdec938, neither was slower.** Its one slow run had waited 111 s for the host's processors, where the others waited 6 to 42 s.

| Job | 1df7273 | ccdec938 |
|---|---|---|
| The quantile | 1.22, 1.57, 1.18, 1.36 | 2.17, 1.22, 1.26, 1.24 |
| Resampling | 1.29, 1.45, 1.27, 1.25 | 2.26, 1.22, 1.25, 1.15 |
| The rolling window | 2.57, 4.10, 2.57, 2.43 | 3.10, 2.66, 2.52, 2.46 |

**Other costs** are in their own entries: [the audit](audit-of-functions.md), [the checksums](checksums-of-functions.md) and [the sandbox](sandbox.md).
