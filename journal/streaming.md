# Reading twice in place of spilling

**The problem.** Analyses of archives larger than memory ran by copying their input to disk. An operand of a user's
function, an interpolation, a product, a group-by or an exchange was stored whole, just to be read once.

**What was built.** No new mechanism for streaming: each of those steps gained an [indexing map](indexing-map.md), and so
joins the stage that decodes the file. Four smaller decisions went with that.

- *A value larger than the limit is rematerialised by each reader,* unless its recipe has grown long, as a loop's would.
  Where both would do, `fitting` compares the traffic of the two schedules, counting a spilled byte twice.
- *A group-by is a reduction that is carried from tile to tile.* So it shares a pass with the other results of its file,
  and only partial results move. Each group's elements are added in the order of their indices, whatever the tiles.
- *A formula is computed where it is wanted.* A rule sees one operation, so `x - trend` could move `x` to the trend, and the
  write would move it back. `relayout` moves the small operands instead. Elementwise bits do not depend on the worker.
- *A writer takes slabs,* and an exchange beneath it sends one slab at a time.

**Figures.** Dry runs of fourteen analyses of 2 GiB, under a limit of a fifth of that. Eleven read and spill about what
they must. The others:

| Analysis | Passes, and the fewest needed | Spilled | Why |
|---|---|---|---|
| Standardised anomaly | 3.0 and 2 | 0.07 | The variance takes two passes. One would lose accuracy or change bits |
| Teleconnection | 2.2 and 1.2 | 0 | The correlation takes its means first, and then its products |
| Smoothed climatology | 1.1 and 1 | 2.9 | The file is split by time, and a partial table of 366 maps is too large for a worker, so the smoothed data is stored and moved |

**Wrong guesses.** Cutting a large operand of a quantile into sixteen panels bounded its memory, but each panel read the
whole file. Such an operand is now stored once, and the panels are taken from that. We also predicted decoding from a
window's size, which undercounted at its edges, where whole chunks are decoded for a few rows.
