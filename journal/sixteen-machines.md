# The lean save, hidden halos and fewer rounds, on 16 machines

## The question

On one computer, with paced links, a save costs a quarter of the processor time that it did, halos hide behind the arithmetic, and a cycle has a third of its rounds.
Do those gains survive real links, where a path is slow and the network itself takes much of a machine's two cores? And where does the time go then?
Loopback cannot say, as it has neither cost. Sixteen machines are the fewest on which a rank has four different neighbours and eight peers for its second copies.

## What was run

`benchmarks/full_size.py` on a 4x4 mesh, with the real job's shard of 5.8 GB on each of 16 two-core machines, and a head. Saves went to the machines' disks, in two copies.
Each version made its own inputs. The rows are in the order in which they ran, on one afternoon. The machines shared hardware with strangers, who at times took 45% of a core.

| Seconds | All | Start | Load | `run` | Save | Computing: least, median, most | A machine's processor in the save | Patch |
|---|---|---|---|---|---|---|---|---|
| 0fe6b54c | 169 | 2.4 | 13 | 102 | 52 | 43, 53, 87 | 43 | 3.2 |
| The same | 160 | 2.7 | 18 | 95 | 45 | 37, 55, 83 | 42 | 1.7 |
| **1df7273** | **210** | 3.6 | 20 | 97 | 89 | 38, 46, 83 | 90 | 38.7 |
| 354dab3c | 152 | 2.0 | 17 | 90 | 42 | 39, 49, 83 | 45 | 1.8 |
| The same | 165 | 2.2 | 19 | 100 | 43 | 36, 48, 94 | 46 | 1.6 |
| c47743e7, with the slowest machine replaced | 150 | 2.0 | 26 | 81 | 41 | 38, 47, 73 | 42 | 1.1 |
| The same | 137 | 1.7 | 17 | 77 | 42 | 38, 49, 71 | 43 | 1.8 |
| The same | 143 | 1.5 | 19 | 80 | 42 | 41, 50, 66 | 45 | 1.8 |
| The same, keeping freed memory (see below) | 148 | 1.8 | 24 | 82 | 41 | 42, 47, 68 | 43 | 1.7 |

Every run gave the same checksum for all nine results. Four patches and the surface heat were within 3.4e-15 of `reference_weights.py`. A worker held 1.08 shards at most, where 1df7273 held 1.06.
1df7273 ran only once, and not after the machine was replaced, so only the first five rows compare like with like.

| The bare machines, in MB/s | Least | Median | Most |
|---|---|---|---|
| Writing the disk directly | 2,127 | 3,931 | 4,765 |
| Reading it | 2,727 | 4,508 | 6,028 |
| Receiving from one peer | 74 | 117 | 248 |
| The same, on four streams | 97 | 185 | 309 |
| From eight peers | 169 | 305 | 355 |
| Updating memory in place, on both cores | 9,900 | 25,000 | 31,000 |

That puts a save's floor at 19 s for the median machine, and 35 for the slowest.

## What it says

- **The save is halved, and is now bound by the processor.** During it a machine was idle for a tenth of the time. The kernel and the network's tunnel took about 42%, strangers 18%, and user code 28%.
  Sending fewer bytes is what is left. Four files to each peer in place of one (354dab3c) gained 2 to 9 s, which is within the noise.
- **`run` gained nothing that the clock can see.** Its workers' processor time fell only from 80 s to 73. It goes at the pace of the slowest machine in each cycle, and one machine's memory was 2.5 times slower than the
  others'. Replacing that machine took `run` from 95 s to 79, which is more than all the work on halos, rounds and loops. Even then the busiest rank computed for 1.4 times as long as the median one.
- **The halos are hidden, and no longer what ranks wait for.** In a trace, a rank waited 0.03 s a cycle for its halo. The forecast took 1.5 s on a fast machine and 2.2 to 4.0 on the slow one, and the analysis 1.5 and 2.3 to 2.7.
  The spectrum's product, its 5 MB reduction and the gathers took 0.4. Sealing and carrying the halo now shares the two cores with the tiles, so it counts as computing.
- **The loops' own gain is real on these machines.** One worker alone, with 20 depths, on six of them in turn: the analysis took 0.78 to 0.89 processor seconds against 0.98 to 1.31, and the forecast 1.3 to 2.6 against 2.3 to 3.1.
  That forecast is three times what [its loop](faster-loops.md) should cost. In a dry run on one worker its result is sharded and its input replicated, and so it is not written in place. That may be why.
- **The load is mostly the first touch of memory.** Touching 5 GiB took one core 11 to 17 s, and touching it again 0.2, since the host takes free pages back.
  The median rank read for 8 to 9 s with 8 files to a shard, and for 11 to 15 with 32. That may be a loss, or the host.

## A wrong guess

A fifth of the worker's time in `run` is in the kernel, and its main thread takes about 32,000 faults a cycle. I guessed that the pool of freed buffers let go too soon, and let it keep 600 MiB more, for ten idle seconds.
Neither the faults nor the time changed (the last row). So something of about 130 MB a cycle seems to be touched in small pages, outside the pool.

## What is next

A slow machine must be replaced, or given less. Then the faults above, and the first touch, which could overlap the start.
