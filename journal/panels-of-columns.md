# Doing a batch one panel at a time

**The problem.** A file is shared out by time, as its chunks allow. So a statistic over time keeps a whole map of totals on every
worker, twelve maps for a monthly climatology, and one of two passes decodes the archive twice. A correlation read its archive 2.2
times and a standardised anomaly 3 times. At real size the anomaly spilled 2.5 archives, and was refused with `spill=False`.

**The options.**

- *One-pass formulas.* Sums of squares in `float64` would do for a variance of `float32`, at some cost in accuracy. They do nothing for
  a correlation that xarray composes from means, or for the size of the totals. Not built.
- *Share the file out by place.* Nine columns of chunks do not divide among eight workers, and a placement may not depend on the limit.
- *Panels, narrowed by the selections pass.* Built first, in the commit "Do a batch in panels of its files' chunks". Each element stayed on
  its worker, so after an all-to-all a panel lay on three workers of eight, and saved them no memory.
- *Panels that are spread over all the workers again.* This was chosen. Indexing maps say which terms need only the same panel of the
  file. Those are copied for each panel and resized, and the last small ones are assigned to their places. No bit changes.

It is tried only if the plain schedule spills, does not fit, or reads its files more than one and a half times. The one with less traffic wins.

**Figures.** Dry runs of ten years of daily maps, in archives read and spilled. The small size is 2 GiB on 2x4 under 51 MiB, and the real
one is 353 GiB on 4x4 under 4 GiB. Chunks are a ninth of the map.

| | Before | Now | Real size, before | Now |
|---|---|---|---|---|
| Correlation with an index | 2.2, 0 | 1.2, 0 | 2.2, 0 | 1.2, 0 |
| Standardised anomaly | 3.0, 0.07 | 2.0, 0.05 | 3.0, 2.46 | 3.0, 0 |
| Smoothed daily climatology | 1.1, 2.9 | 1.1, 1.1 | 1.1, 2.8 | 1.1, 1.05 |
| Days of heatwave in each year | | 1.0, 0 | spilled 1.46 | 1.0, 0 |
| Lagged autocorrelation | | 1.0, 0 | read 2.06 | 1.0, 0 |

Three smaller changes came with it. If the program's order does not fit, each result is finished before the next is begun, so a data
set's variables take turns in memory. The panels of a group-by's exchange share one lazy source, so a daily climatology no longer stores
its file first. And a group-by moves its data sooner than fold partials in panels: each of those sixteen panels decoded the whole file.

**Writing in panels.** At first a result that was written had to be joined first, in memory or on disk. Now each panel has a write of its
own, if the target's chunks end where the panels do. A token passes from each to the next, so that an error in one stops the rest, and only the last replies.
Icechunk is left out, since its workers each give one receipt. So is NetCDF: review found that its second panel took the first for another
program's change, and sent the whole result through the driver. Archives read and spilled, at the same two sizes:

| Written to Zarr | Before | Now | Real size, before | Now |
|---|---|---|---|---|
| Rolling standard deviation | 1.0, 1.0 | 1.0, 0 | 1.0, 1.0 | 1.0, 0 |
| Anomaly from a daily climatology | 2.0, 2.0 | 2.0, 1.1 | 2.0, 1.0 | 2.0, 0 |
| Smoothed daily climatology | 1.1, 1.1 | 1.1, 1.1 | 1.1, 1.05 | 1.1, 0 |
| Standardised anomaly | 2.0, 0.05 | 1.0, 0 | 3.0, 0 | 1.0, 0 |
| Running sum | 1.0, 2.0 | 1.0, 0 | 1.0, 2.0 | 1.0, 0.89 |
| Sum over a window of 84 days | 1.0, 1.5 | 1.4, 0 | 1.0, 2.1 | 1.8, 0.34 |

**Stretches of rows.** An archive with one chunk to a map has no columns, and its daily anomaly still spilled all of it: each day's copy of the
climatology comes through an exchange, whose result is stored. The same copying now serves a second choice of panels, found by going back from the write: a stretch
of every worker's rows. For 20 years (128 GiB on 16 workers under 2.5 GiB) a dry run spills nothing, where it spilled the archive. At 2 GiB for real, the
spill went from 2.2 GB to none with the same values, and the time did not fall: 12 and 17 s before, 14 and 15 s after, on a busy machine whose
spill never left its cache. So the gain is in disk space. Two first tries failed. Every stretch computed the whole climatology again, until that was stored. And where the
file and the target are cut a few rows apart, a worker had two distant runs and stored its whole file, so the rows round the cuts now have panels of their own.

**Still weak.** A sort, a quantile or a fit along time has panels of its own across the map, which these cannot cut, so its archive is
still spilled once. Columns and stretches are never used together. If some step between two passes needs the whole map,
a panel of the file is spilled from one to the next, and not read again.
