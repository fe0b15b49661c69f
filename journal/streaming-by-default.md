# A write streams though there is room

**The problem.** With room, a rolling mean stored its file and then its result, and only then wrote. Fresh pages took anything from nothing to a third of the time, as the host happened to have them.
The path for short memory took none, but paid in Python for each thin tile.

**The choice.** A batch that writes is planned a second time, with nothing large stored that comes straight from files (`fitting.streamed`). That plan is taken if it holds less and decodes at most a tenth more, halos
included. Files that have been read before are kept as usual, and work with a user's function is left alone. Planning under a small pretended limit gave the same streams, but it also gives up arrays that have nothing to do with files.

Besides that:

- A stage tells a file's reader which tiles come next, so small chunks are decoded 2 MiB at a time. No chunk is decoded that would not have been.
- Chunks are copied straight into their tile, a writer's thread takes its block with no copy, and a rechunk receives each piece in its place. These three came after the table below, and were not timed by themselves.
- A light formula may be computed 8 times, and not 3, if it would otherwise spill. Sorting the longitudes of a 10 TB archive then spills nothing in a dry run, where it spilled all of it.

Seconds for 0.5 GiB on three workers, old and new in turn, on a busy computer. A seventh of each result's files were compared, and were equal.

| | Before | After | MiB held by a worker |
|---|---|---|---|
| Rolling mean | 3.2, 4.4, 3.0 | 3.2, 3.6, 3.2 | 345, and now 17 |
| Regrid | 4.1, 5.5, 3.7 | 3.4, 4.0, 4.3 | 391, and now 1 |
| Rechunk | 2.7, 3.8, 2.4 | 3.1, 2.8, 3.4 | 347, and now 176 |
| A mean of chunks of 72 KiB | 1.03, 1.11, 1.03 | 0.73, 0.87, 0.84 | |

**Streaming is level in time, and no faster.** The encoder takes two thirds of the processor. The slow turns on either side are those in which fresh pages were slow. Where they were not, the
rolling mean's main threads took 2.7 s for 2.0, and the rechunk's 1.9 for 1.3. Only the batches of small chunks are a clear gain.

**Not done.** `_Streamed` still takes one tile at a time, and a chunk still passes through a tile and a slab on its way into an exchange. We put those copies at about 2% of a rechunk.
An anomaly stores its file, since streaming would decode it twice.
Long filters, lagged correlations, anomalies' variances and spectra of each map still spill an archive that is larger than memory. In the first three, the schedules move the archive or hold whole tables of partial
sums, so the cure seems to lie in their placements and not in their tiles.

**Why xrft's spectra of maps still spill.** A map of 8640 by 8640 is the smallest tile of its transform. The window makes it doubles, so each complex temporary takes 1.1 GiB, and the one stage that streams peaks at 11.7 GiB.
A dry run spills 4 times the archive under 7 or 9 GiB, 0.12 times under 11, and nothing under 14. The first guess, that `fftshift` breaks the stage, was wrong: a shifted transform with no window streams under 7 GiB.
A cure must hold fewer temporaries of a tile at once, or split one map's transform among workers. Neither was tried.
