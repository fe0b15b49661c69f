# Temporaries in operations built from others

> Formulas and patchworks have since been replaced by [one graph](pending-graph.md), cut into [stages](stages.md).

**Problem.** An exchange could read only stored shards. So each axis of a `pad`, each order of a
`diff` and the halo of `map_overlap` stored the stage before it: one shard beyond the result, where
the promise is *under* one. Figures are shards beyond the results, as real memory on a 2x2 mesh.

| | Before | After | How |
|---|---|---|---|
| `pad` along two or three axes | 0.97-1.02 | 0.00-0.03 | A patchwork of patchworks |
| `map_overlap` | 1.04-1.11 | 0.10 | The same, and its halo is left beside the source |
| `diff`, `n` of 2 or 3, or with `prepend` | 0.98 | 0.00 | One formula of `n + 1` slices |
| `cov` | 0.99-2.00 | 0.47-0.76 | Centred for every few samples in turn |
| `unique` of `int32`, with counts or indices | 2.3-3.9 | 0.71-0.85 | Positions for every few elements in turn |
| Assignment by an index split both ways | 2.9 | 0.46 | A sixteenth of the index at a time |

**Patchworks.** Slicing or joining boxes of arrays gives boxes of arrays, so an exchange that would
leave its data in place now takes a patchwork's patches as they are. It does so only within one
operation, and to a fixed depth. In a user's loop the patches would multiply without end. Letting
exchanges read formulas too was not tried, as a stencil's five slices would work one out five times.

**Turns.** A slice with a step leaves every worker an even share and moves nothing, which a block
of rows does not. It suits sums and counts. Assignment, where the last write wins, goes by blocks.

**Fits and covariances**, in a second round, with operands of about 80 MB:

| | Before | After | How |
|---|---|---|---|
| `polyfit` of one series: a line; a weighted cubic with `full` | 4.0; 9.3 | 0.3; 0.4 | Each block of the tree's QR is applied to `y` and forgotten |
| `lstsq` of a tall matrix, with 20 columns; with 2 | 1.0; 1.0 | 0.1; 0.5 | The same |
| `polyfit` of a field, with `cov` | 1.2 | 0.1 | The fitted curve is a formula |
| `pinv` of a tall matrix | 1.0 | 0.0 | It overwrites the reflections |
| `cov` of 30, 1,500 and 3,200 variables | 0.5, 1.6, 3.1 | 0.0, 0.8, 1.1 | The product's kernel centres a panel at a time, which replaces the turns |

Putting `y` beside the matrix as more columns needs no new kernel, but one column's NaN would spread
to the next. Centring only one side of `cov` needs none either, but loses digits to a large mean.
Centring each block as the product read it did the work several times over, and took 40% longer.
With 3,200 variables on 2x2 workers, most of the memory was a partial of two shards. Reducing that a
panel at a time took twice as long, so the engine now prefers a plan without it, which moves 195 MiB
rather than 156. The shard that is left is the product, beside its quotient.

On an idle 4x8 mesh, old and new in turn, six timings each: `polyfit` of 30 million points went from 0.45-0.58 s
to 0.17-0.24, and `lstsq` from 0.15-0.23 to 0.11-0.18. `cov` of long series gained a little, but of a square of
6,000 it may have lost: 1.9-2.2 s against 1.3-2.3. We kept it, for the memory.

**What failed.** At first only exchanges of one round could read a patchwork. That passed every test
on real workers, and the dry run of 3 TB showed the old figure, as its halos take several rounds.

**Users' functions** were part of the step, and so stayed in the plan cache and in every worker's
table. They are now the instruction's argument, and go with it.

**Not done.** Each stage of a long Fourier transform is made from a whole earlier one. To get under a
shard they would have to work in place. `docs/memory.md` lists these and the rest.
