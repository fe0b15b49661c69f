# One compiled loop for group-bys and scans

## The problem

A monthly mean took ten times as long as `nanmean`, since it called a ufunc for each row of about 1,000 elements. `cumsum` did the
same. `ffill`, and `first` and `last` by group, moved whole lines to a function that was shipped as a user's is.

## The design

All of these fold a row into a row of totals. `loops/folds.py` has one loop for that. A code chooses the row of totals, or there is
only one, which a scan stores at each step. Each total takes its terms in the old order, so sums keep their bits. The loop goes through
the terms as they lie, in vectors if the rows are dense, and with the total in a register if the axis is innermost.

- `ffill` is a scan that keeps the latest number, so only each shard's last row moves. A long limit adds a running maximum of places.
- `first` and `last` are two group-bys: the greatest rank that has a number, and then the term that has that rank. That reads
  the operand twice, and moves none of it.
- A maximum that skips NaN asks whether each group has any number. That pass was stored transposed, and is now taken as the rows lie.

Warm milliseconds for 0.5 GB on four cores of a busy machine. In the first five rows, "before" had only time split, and "after" had
longitude split too. [The table](everyday-in-memory.md) compares like with like.

| | Before | After |
|---|--:|--:|
| `xr_groupby` | 178 | 70 |
| `xr_resample` | 203 | 90 |
| `xr_anomaly` | 343 | 165 |
| `cumsum_0` | 235 | 89 |
| `xr_ffill` | 1,084 | 129 |
| `resample(time="MS").first()` | 908 | 165 |
| `np.maximum.accumulate` | 294 | 94 |

## Wrong turns, and what is left

NumPy's loops disagree on the maximum of two zeros, so running extremes were at first left uncompiled. Now both twins put the zeros right
afterwards, if a tile has any: 0.0 counts as more than -0.0, as it does for `max`.

Taking `-inf` for a group with no numbers would save a pass, but is wrong for data that holds `-inf`.

The loop itself is now about a third of a monthly mean. The rest is Python for each tile, and the reduce-scatter. `bfill` takes 433 ms,
as xarray flips the array before and after, along a split axis. A scan that runs backwards would need no flip.
