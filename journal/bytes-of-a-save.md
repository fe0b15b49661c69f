# The bytes of a save and a load, on slow machines

**Problem.** On 486 two-core machines the load took 32 s and the save 81, though the median rank needed 11 and 34. On 16 they took 19 and 47.
The timelines and the machines' logs of [those runs](where-the-time-goes.md) show where it went. Each machine has two threads, so it has twice as many seconds as the clock.

| At 486, seconds of a machine's two threads | Clock | User | Kernel and interrupts | Taken by the host | Idle |
|---|---|---|---|---|---|
| The load, on average | 11.4 | 4.4 | 14.2 | 1.8 | 2.2 |
| The load's slowest machine | 29.9 | 6.1 | 18.7 | 32.1 | 2.6 |
| The ensemble's save, on average | 34.9 | 16.4 | 29.2 | 15.9 | 7.8 |
| The save's slowest machine | 72.8 | 13.6 | 24.5 | 96.6 | 10.8 |

So a load is the first touch of memory, and a save is the kernel and the tunnels. User code, with the tunnels' own, is a fifth of the one and a third of the other. **The slowest saver had already received only 2.0 GB of its 4.7,** since its peers had hedged. It is bound by what it must send.

Local figures below are from four cores of an Ice Lake, on a computer with a load of 35 to 100. Trust only large ratios.

**Sixteen real machines ran only the balancing, the slack, the grid and the single round,** once. The save took 41 s and the load 17.6, where 12385896 took 60 and 22 on the same machines, with other changes between the two.
The slow machines received half as much, and every machine was then bound by its processor. Two had slow disks, and so sent both copies of many files. The touching and the coder have not run there.

## Fewer second copies for a machine that is behind

Each rule was simulated, with fair sharing among flows, one budget for what a machine sends and receives, and a cap on each path. The median machine has 250 MB/s each way.

| Seconds for 4.7 GB | 16, from 158 MB/s | 9, one at 120 | 9, two at 130 and 150 | 9 equal |
|---|---|---|---|---|
| As planned | 29.9 | 39.5 | 36.5 | 19.3 |
| To the peer with fewest streams | 28.0 | 29.6 | 30.9 | 19.3 |
| In proportion to what each peer's disk has taken in | 22.6 | 29.6 | 27.4 | 19.3 |
| That, with 64 files for 32 | 20.8 | 25.0 | 25.4 | 19.4 |
| **That, with 32 files, and only 8 begun before anything is known** | **20.2** | **24.8** | **23.5** | 19.3 |
| The floor | 18.9 | 19.9 | 22.1 | 18.8 |

Where each direction has its own budget, no rule gained anything, and these lost at most 0.3 s. More files would double the driver's half second of placing.
The number that begin blindly was then lowered to 4, for the sake of the machines that lose 60% of their time. That was not simulated.

`io/store/balancing.py` needs no new request. A peer's folder has its own files and those that it has received, so one listing gives its pace. It counts files, since a machine with much land writes few bytes.
A file takes the homes that were planned for another of the same worker's, so racks and groups hold. The manifest records them. A replacement looks for its predecessor's files on all those disks, and has any others removed.

Six stand-ins, one of them slowed, lost a rank in the middle of such a save: a worker killed, a machine killed twice, its disk deleted as well twice, and a machine paused.
Each save loaded right. Each file had exactly two copies, but for 45 third ones on the paused machine.

**Hedges caused hedges.** With full links, about 100 of 288 files left their homes, before and after that change. Most were first pieces, which also wait for a new connection, and few were the slow machine's. A long save now has 5 s of slack, where it had 1.

| `benchmarks/uneven_links.py`: nine nodes, one at half the rate | Seconds | Files that were hedged away |
|---|---|---|
| Before | 37.1, 37.1 | 70, 111 |
| Balanced | 36.7, 29.7, 31.0, 28.3 | 109, 70, 62, 74 |
| And with the slack | 35.9, 29.7, 30.1 | 9, 14, 21 |
| **And 4 begun blindly, on a quieter computer** | **26.6, 26.0, 26.4** | Not counted |
| Before, in turn with that | 66.8, 38.6 | Not counted |
| The floor | 23.1 | |

The slack gained no time there. It is kept because a hedged file leaves its group of disks, and its bytes are sent twice. With equal links it took 25.9 and 25.3 s, against 26.5 before.
Three saves took 61 to 67 s, and left many spare copies, so they probably needed two attempts. All three were without the slack, and they were not explained.

## Waits

- **One round.** The small arrays had a round of their own, which took 5.3 s at 486, since each round waits for the slowest machine. Arrays now go beside a large one for as long as they add a sixteenth to it.
- **No barrier after a loaded array,** if every rank has read some of it. It told the others of a silent store, which they have then found for themselves. Eight of them took 1.4 s.
- **A grid that fits.** On meshes of under eight columns, a shard of 540 was cut as 544. So a load fetched 600 MB from a neighbour's disk, and a save traded edges for 1.3 s. Such meshes now get the large ones' grid. A patch then reads twice as much, as it did on those.
- On 16 machines 4.3 s passed after the last rank had written. One disk was slow to sync, and the commit waits for it. That is unchanged.

## Touching memory while the mesh starts

At 486 the workers exist for 5 s before the load reaches them, and at 16 for 1.6. The spares' [ballast](quicker-successors.md) now grows during that time, at idle priority, and gives way as the workers grow.
It takes only free memory, on eight machines or more, where the kernel has a balloon. The workers' own memory is untouched, so no limit or count changes.

With 4 s of waiting, a cold load's kernel time was 0.41, 0.31 and 0.56 s/GB, against 2.6, 1.66 and 0.42 without. Whether it slows a start on a crowded host is not known.

## The coder

One thread spends 0.21 s/GB on splitting or joining planes, which is less than NumPy's copy of the same boxes. LZ4 takes 0.22 to encode and about 0.1 to decode, and each checksum 0.12. Python was a quarter of the whole, with no peak.
The planes are now passed by address, to LZ4's own functions, and a short chunk is not gathered first. The bytes are the same.

| The real shard in one copy, user seconds | Before | After |
|---|---|---|
| Save | 6.6, 6.6, 6.7, 7.4 | 5.3, 6.4, 5.9, 6.7 |
| Load | 4.0, 4.6, 4.0, 4.6 | 3.9, 4.6, 4.3, 4.6 |

**I had expected a third from each, and got a tenth and nothing.** One compiled call for a whole piece might save 2 s of the slowest machine's 38, and was not built.

## Fewer bytes were not to be had

| Size of the job's result, in chunks of 12x45x68 | Land | Coast | Sea |
|---|---|---|---|
| Planes and LZ4, as now | 0.817 | 0.784 | 0.771 |
| Planes and zstd | 0.789 | 0.765 | 0.754 |
| Differences along both axes, packed into bits: first order | 0.780 | 0.728 | 0.661 |
| Third order | 0.832 | 0.740 | 0.610 |

A predictor gains a fifth at sea, where the job has smoothed the noise. But at 3 TB three machines in ten have only land, and the slowest sender ends the save.
No Zarr reader knows such a codec either, so each server would have to decode it and code the file again. It was not built.
