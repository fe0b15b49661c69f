# Analyses that nobody had planned for

**The problem.** Sixteen analyses from Pangeo's users had shaped how archives are streamed. So we wrote 54 others, as a user would,
and planned and ran them on 2 GiB under a limit of a fifth of that. Three were refused, one took over 100 s, as did one of the
sixteen, and fifteen spilled between 0.45 and 3 archives. `benchmarks/archive_plans.py` has the 52 that a dry run can plan.

## What was mended

Times in this table are single runs on a busy machine. Sizes are in archives.

| What a user wrote | What happened | Why, and the cure | Now |
|---|---|---|---|
| A percentile by month, or `polyfit` | 102 s, of which 500 processor seconds were the kernel's | The file was spilled already transposed, so each map touched every page. Maps are now stored as they lie | 10 s |
| `std("time")`, by group or not | Read twice, or spilled twice for a resample | Singles have one pass, with sums in double precision (`ops/moments.py`) | 1 pass |
| A map of trends, with land | Spilled 1 | A line's normal equations are five sums over maps (`api/trends.py`) | 0 |
| `coarsen` | Spilled 1 | The rows that a reshape nudges are a halo, and bounds inference now follows a reshape through one | 0 |
| A product with computed weights | Spilled 1 | The weights joined the stage, which then could not be cut along time. A reduction's small operand counts as broadcast | 0 |
| `resample().max()`, written | Refused | A dimension without labels got chunks of 128 MiB, and gaps were counted in 64 bits | Runs |
| `interp` along time | Refused | Whole chunks of whole series did not fit. Only the maps beside each new one are taken | Runs |
| `ffill(limit=5)`, a histogram | Spilled 3, and 1 | A few shifts, and a kernel that says it reads in order | 0 |
| A monthly anomaly of daily files | Read 5.45, where the dry run said 2 | Each panel came from two workers, while all eight decoded | 2.01 |
| `preprocess=lambda ds: ds - 273.15` | Spilled 1.85 | Files are joined first, and the formula is applied to the join (`sources.joined`) | 0 |
| Groups by value, or a parabola through gaps | Workers grew by 271 and 160 MiB | They imported flox, or xarray | 40 and 89 MiB |
| Twelve regional means | 29 processor seconds | Small weights are laid out map by map, and four sets share a call | 11 |

[Writes in panels](panels-of-columns.md) mended most of the rest.

**The variance.** [Streaming](streaming.md) had declined one pass for fear of cancellation. But the square of a single is exact in
a double, so the loss is about that of rounding the mean to a single, which two passes suffer too. Two first tries were wrong.
Pairwise sums of large maps held 193 MiB where two passes had held 78, so those are added as one group, in 51. And taking any
scatter under the sums' error bound for zero turned a real spread of 3 in 10,000,000 into none, which a model's review found. Now it must also
have an exact mean, and the bound follows the order of adding. `docs/accuracy.md` says what remains.

## What did not pay

Processor seconds for 1 GiB on eight workers, two runs each on a busy machine.

- *Sending a file on as it is decoded, even with ample memory.* A daily climatology held 49 MiB in place of 173, but took 4.6 to 4.8 s of
  user time in place of 3.7 to 3.9. Dropped.
- *Splitting maps by rows and not by columns, for longer copies.* 4.4 to 4.8 s against 4.6 to 4.8. Dropped.
- *Checksums of spill in blocks of 8 KiB.* A percentile spends a quarter of its time checking all of its spill for each of sixteen
  panels, and still did, since each reads through a view whose footprint is everything. Dropped.
- *A quicker level of zstd.* Level 2 encodes 1.2 to 2.9 times as fast as the default, in files from 3% smaller to 17% larger. That is the
  user's choice, and Dask would gain as much, so we keep what xarray asks for.

## Still weak

At real size, on 4x4 under 4 GiB, 44 of the 52 decode at most a quarter more than they need, and spill under a tenth. The others:

| Analysis | Decoded, and needed | Spilled | Why |
|---|---|---|---|
| Degree heating weeks | 1.77 and 1 | 0.34 | A halo of 84 maps is over a third of a shard |
| Skill against a lag | 2.0 and 1 | 0 | Not looked into. At 2 GiB it takes one pass |
| A cumulative sum, written | 1.0 and 1 | 0.89 | Not looked into. At 2 GiB it spills nothing |
| Monthly medians; a parabola | 1.0 and 1 | 1.0 | They take whole series |
| A projection on six harmonics | 1.0 and 1 | 2.0 | Over four sets of weights make a general product, which keeps fixed blocks and cannot stream |
| Longitude rolled and transposed | 1.33 and 1 | 0 | The seam cuts a column of chunks |
| An anomaly from `reindex` | 0.5 and 0.25 | 0.32 | A gather of repeated rows is stored |

A `preprocess` that drops leap days or sorts longitudes still spills 1.85 archives, since only boxes of files can be joined.
