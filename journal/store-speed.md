# The baseline, and the speed of the store

**Baseline** (commit 3baf1ff), `benchmarks/main_job.py --size medium --mesh 4x8 --seed 1`, 32 cores
of an AMD EPYC, three runs: total 94.1 s (91.7-97.4), of which start-up 0.22, load 0.71, run 91.7 and
save 1.19 (medians). The workers added 10.47 ensembles of memory, and moved 1.91 GB.

**Library.** tensorstore takes 0.8 s to import and zarr-python 0.24 s (earlier measurements), and
neither makes a second copy. So zarr-python makes the metadata and codes the chunks, and we place
and sync the files. Each host imports it once, before it forks. That added 0.2 s to start-up.

**Uneven shards.** Zarr's grid is regular and our cuts are not. A save moves the thin edges to fit
the grid. A load first did the reverse by an ordinary redistribution, which copied the whole shard:
880 ms of processor time for 268 MB, against 359 ms with even cuts. Reading into the result and
trading only the edges brought that to 285 ms. (One run each, on a busy machine.) I expected reused
buffers to help saving too, and could measure no gain there.

**Result** (commit d2b6e4a), `benchmarks/micro/store_speed.py`, 2.14 GB on 4x8, as a share of the speed of
plain processes with the same files and syncs. Three runs, each the median of two:

| | One folder | Two copies, `--machines 4` |
|---|---|---|
| Save | 84%, 77%, 80% | 77%, 81%, 91% |
| Load from disk | 89%, 90%, 86% | 91%, 94%, 108% |
| Load from the page cache | 73%, 76%, 74% | 67%, 74%, 76% |

A save adds 15 MiB to a worker. The main job's load took 0.35 s and its save 0.93 s.

**Since then** the chunks are coded without zarr-python, which only the driver imports. An idle worker of a mesh with
a store went from 43 MiB to 34. A large save also returns before the old version has gone. In memory, on a
crowded computer, that gained nothing that could be measured; it is meant for file servers and buckets, and is untimed there.
