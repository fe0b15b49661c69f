# A fast thread helps a slow one

**Problem.** On 16 two-core machines a stage lasted as long as its slower thread. Each had a fixed half of the tiles, and the tunnel, the halo's thread and the host all took from one core.

| Option | |
|---|---|
| Take single tiles from the other's end | Rejected untried: a part has its own totals and its own ring of cells, so two threads in one part would race |
| One queue of parts, in order | Rejected untried: the threads would share slabs and pages, and could not each start at their own end of a halo |
| **16 parts for each thread, or 4; one that has finished takes the last of another's** | Chosen. No bit ever depended on the number of parts |

A stage is cut finer only if its loops stay the same and its rings and totals grow by under 512 KiB. The main job's forecast and analysis both are.

One worker with two cores held 50x10x540x540, on a crowded computer, and the two ways took turns. With a busy process on the second thread's core, a cycle took
2.11 s (1.76-2.34) with fixed halves, and **1.74 s** (1.53-2.09) with sharing. That is 1.2 times, where the most to be had is 1.5. Without that process it took 1.69 (1.50-1.92) and 1.45 (1.43-1.99),
which is within the noise. On its first run a large stage is now lowered twice.

**A stage that sends a halo's start cannot end before its neighbours' do.** The slowest rank waits only for its own last slab, a fiftieth of that traffic. The others wait for it a little sooner than they
would have at the next all-reduce, and what they have left to do is then no longer than what it has. That is reasoning, and was not measured.
