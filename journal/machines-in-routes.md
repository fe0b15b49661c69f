# Routes go one mesh axis at a time, and may broadcast

**The problem.** Collectives were flat. With 32 workers on a machine, its link carried a replica or a partial 32 times. And `x - x[:1]` had one worker send 511 copies.

**Options.**

- *Ask the seating which ranks share a machine.* Routes may, but panels and their memory are fixed when the plan is made, and a dry run has no seating.
- *Add the traffic between rows to the price.* It needs another count for each step, and would have steered the choice of layouts by a guess about machines.
- *Go by the mesh's shape,* which was built. Terms are folded along the last axes first, which was already `layout.folding`'s order, so no bit changes. Copies
  are made along them last.

One mechanism gives both the gather and the broadcast: go to the layout in which each copy of the target has only a share, and gather from there. If the move
crosses an earlier axis, that may cost up to twice the plain route's price. If not, it must halve the price, since it sends more in all. Panels go the same way.
Rows of under four workers are left alone, so small meshes still move exactly what they lack.

| Case, at 16x32 | Link | Before | After |
|---|---|---|---|
| A tall matrix `@` 200 MB | A machine's | 5.86 GiB | 0.18 |
| `x - x.mean(0)` | A machine's | 3.30 GiB | 0.10 |
| `x - x[:1]` | A worker's | 3.95 GiB | 15.8 MiB |
| `qr` of a tall matrix | A worker's | 4.06 GiB | 88 MiB |

On two stand-in machines of eight, the kernel's TCP counts fell eightfold. The table below is for 4x8 on four stand-in machines, with all 32 workers on three cores,
so it measures processor time and no link. Old and new were run in turn, three times.

| Milliseconds | Old | New |
|---|---|---|
| `x - x.mean(0)`, maps of 5 MB | 530, 541, 452 | 315, 301, 308 |
| The same, maps of 320 KB | 86, 81, 89 | 53, 50, 65 |
| `x - x[:1]` | 162, 241, 160 | 174, 181, 252 |
| Replicating 17 MB | 371, 353, 367 | 361, 320, 376 |

**Costs.** A dry run counts the stop beside the result, an eighth more for rows of eight. Real memory keeps the bound, as the stop is released while it is sent.
A worker may receive again a piece that it had before the first step.

**Wrong guesses.** We first staged only the axes that a move newly replicates. But a move between two layouts that are both replicated along a row also crosses once for
each copy. Trying every pair of placements found that. A two-step all-to-all for pieces of a few KiB was not built: its stop is a whole shard, which
the bound on a redistribution does not allow.

**[Built later](shared-replicas.md): one copy of a replica for each machine.** A replica of 64 MiB takes 534 MiB on a machine of eight. The last step of a staged gather is already within a
row, which is where to change it:

1. The row's first rank on each machine makes a `memfd` and passes it to the others. Each writes its own share, and those of ranks on other machines that are dealt to it.
2. After a barrier all map it read-only. A worker already treats an array that is not writable as not donated, so a write copies it, and no kernel changes.
3. A dead neighbour does no harm, as the pages last until their last mapping goes. Spill must not move them, and releasing must skip them.
4. Admission should go on charging each worker in full, or what fits would depend on the seating. The gain is then in real memory and in the row's copies, and not in what is accepted.
