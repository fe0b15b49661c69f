# Stages take spill through buffers

**The problem.** With half a shard of memory, the main job took 7 to 14 times as long as in memory, and the disk did not show. A stage read and wrote
[mapped files](spill.md). To be sure of them it took four sums of bits and about eight checksums of each block in a cycle, and a halo along the last dimension faulted on every page.

**The floor.** On one core, through the system's cache, `pread` and `pwrite` of 64 KiB ran at 11 GB/s. CRC-32C ran at 20 GB/s, and libdeflate's CRC-32 at 33. So a checked pass over a shard of
256 MiB takes 33 ms each way. A cycle needs three reads and two writes, or 0.17 s, beside 0.2 s in memory. That is 1.8 times.

## How a compiled loop runs on a part of an array

Loops address an element by the strides of its whole shard. A tile of the main job has a few rows of each of 32 members.

1. *Lower the stage again, with compact buffers for operands.* Aliases, hazards and rings all reason about addresses, so each would need a second form. It was not built.
2. *Read each part to its own place in a private mapping, and free it afterwards.* Fresh pages came at 1.9 GB/s, which is slower than mapping the file.
3. *Reserve addresses, and move the base for each batch of tiles,* so that its first block always lands on the same page. The strides stay, the next batch falls on the same
   pages, and the lowering is untouched. This was built: `worker/spill_buffers.py`, and `stages/batches.py` to find each batch's blocks.

A block is checked after it is read, and has its checksum taken before it is written, so no sum of bits is needed. A damaged block reads as zeros, and spoils only the results that are computed from it.
A halo copies all of its edges in one pass (`worker/edges.py`).

## Why each cycle computed earlier work again

The state was larger than the limit and had a short recipe, so it was left pending. In the main job, the halo, the forecast and the diagnostics then each computed the analysis. In a loop with no
such cut, each turn computed all the turns since the last spill, and their halos: six turns took 1.7, 1.1, 1.9, 1.3, 2.1 and 3.6 s, against 0.09 in memory.

A live value that follows from a stencil, and that alone keeps a spilled array alive, is now written over it. `fitting` then tries nothing else. It had preferred a schedule that put the work off, since it prices one batch.

**That has a cost.** The main job writes two ensembles a cycle, where it wrote one. Far beyond the system's cache, that is five passes over the disk for four. We could not time such a disk.
With one write, a cycle took 0.74 s, of which 0.35 was in compiled loops against 0.16 in memory, so that way could not reach three times.

## What each change gained

A late cycle at 32x8x362x722 on two workers, whose shards are the medium job's. Each was run once on a shared computer, where a cycle in memory took 0.20 to 0.25 s.

| | Seconds |
|---|---|
| Mapped | 2.0 |
| Buffers, and a halo's edges in one pass | 1.0 to 1.2 |
| Blocks that the next batch needs stay, and are written once; four are read at a time; CRC-32. These were not timed apart | 0.74 to 0.80 |
| The next state is stored, while the driver planned each cycle afresh | 0.62 to 0.92 |
| `fitting` stops at that schedule. In the first cycle the driver took 0.25 s for 2.8 | 0.57 to 0.86 |

All 13 cycles, old and new in turn, on two cores of a computer with a load of 50. Every run was checked, and all twelve had one checksum.

| Seconds of the run | Before | After |
|---|---|---|
| In memory | 3.9, 3.8, 4.0 | 4.3, 3.5, 3.2 |
| At half a shard | 28.9, 29.8, 26.9 | 9.8, 9.0, 10.5 |
| The ratio | 7.4, 7.9, 6.8 | 2.3, 2.6, **3.2** |
| Ensembles spilled | 14.4 | 27.2 |
| MiB that a worker added, under a limit of 128 | 150 | 141 |

The medians give 2.8, so the aim of 3 is only just met. The loop without a cut now takes 0.21 to 0.23 s a turn on six workers, against 0.06 to 0.09 in memory and 0.13 for plain copies of its state.

Single operations on 120 MB a worker, under 16 MiB, in processor seconds, once each: a formula 0.59 to 0.38, a stencil 0.68 to 0.41, `exp` 0.69 to 0.35 and a sort of rows 0.71 to 0.50.
Those along time, which still map the file, were level.

## Wrong turns

- The buffers called back into their run, so only the garbage collector freed them, and a worker grew by 188 MiB.
- Storing every live result of a product or a stencil would have spilled archives that stream today. The rule leaves out whatever comes from unread files.
- Running many tiles in one call was allowed beside small mapped arrays, and so also beside their guards, which raised. Only random programs with blocks of 4 KiB found that.

## What is left

- **`stages/guarding.py` stays,** for tiles that take a little from each of thousands of blocks, as a sort along time does. Whole blocks of 3,652 maps are 234 MB. A shield would write each
  block again for every page of it, and [takes nearly twice as long](what-can-stream.md#why-guards-stay). It also serves a worker that is short of descriptors or addresses. So the source grew.
- Steps that are not stages still map their files, and so do a stage that trades a halo and a lazy operand of anything but a halo.
- A halo along the last dimension reads the whole file, for 55 ms of a cycle. The stage before could keep the edges, if it knew them.
- All of a stage's results go to disk together, which costs the main job about 25 ms a cycle.
- Reading does not overlap with computing, but for the system's own reading ahead.
