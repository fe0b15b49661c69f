# A product chooses its own grid

**The problem.** A plan gives each mesh axis one job, so SUMMA's grid was the mesh's. On (128,) every worker fetched all of one operand.

**Options.**

- *Sub-axes in layouts,* as Shardy has. Every pass, the store and each tool that reads a layout would have to learn them.
- *Layouts on a second mesh, inside one plan.* It reuses the whole engine, but values of another mesh would pass through the scheduler, spill and recovery.
- *Lay every rank's block end to end,* which was built (`plan/grids.py`). That is an ordinary array, split by all the axes along one dimension, and index maps
  fill and empty it. No pass and no worker changed. Blocks overlap a little so that they have one shape. Up to two ranks may be idle, so 127 become 9x14.

Each worker first packs its share of a panel. Otherwise each rank would receive about 16,000 pieces, six columns wide, for each panel on (512,).
The grid competes with the other plans at 1.25 times its estimate, since it copies more, and moves its result once.

| Case | Busiest link, before | After | Bound |
|---|---|---|---|
| Square, on 4x128 | 194 GiB | 71.7 | 73.0 |
| Square, on (128,) | 189 GiB | 36.2 | 37.3 |
| A batch of 128, on 16x32 | 20.7 GiB | 6.1 | 6.1 |

The peak is 3.4 shards, as SUMMA's is 3.5. A product of side 4,001 on (32,) moved 1.4 GB in place of 4.0. On three cores and loopback it took 3.6, 3.2 and 3.2 s against 3.6, 2.9 and 4.4, so the
gain is in links, and was not timed on real ones.

**Limits.** Operands that are partial or have factors keep to the mesh's own grid. The summed label is never split, so the 3-D algorithm is not offered, and the benchmark's
case with 29 shards of room stays at 1.9 times its bound. That algorithm holds 11 shards, where an operation may add under one, and a plan may not look at `memory_limit`.

**A wrong turn.** The blocks' exchange was first marked as a panel. The pass that shares panels takes each to have one source, and crashed on a batch.
