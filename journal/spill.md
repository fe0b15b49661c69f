# Spill is a mapped file

Most stages and halos no longer map it: see [spill through buffers](spill-through-buffers.md).

**The problem.** Only elementwise work and reductions ran on data larger than memory. On a store four
times the limit, 18 of 24 everyday analyses were refused, since each needs one whole shard somewhere: the
result of an exchange, say.

**The options.**

1. An out-of-core form of each algorithm, over blocks in files. That is the fastest on a real disk, and
   it is a second copy of every sort, exchange and factorisation. It was not built.
2. Write whole idle arrays out, and read them back. That does nothing for one array that is larger than
   the limit, which is the usual case here.
3. Make the array's buffer a mapped file. Every kernel then works on it unchanged, with the same bits.
   This is what was built: `worker/spill.py`, and `passes/spilling.py` to choose the values.

**What is given up first.** A value that takes at most 24 streamed steps from files or stored values is
dropped or computed again, if that lowers twice the bytes spilled plus the bytes decoded. The first
version counted only the bytes spilled, and read a file five times to save 0.8 MB. Longer chains are
spilled, or a time-stepping loop would start again from its beginning in every batch.

**Keeping real memory down.** Dropping a file's pages from a process loses nothing, so it can be done at
any time. It is done between tiles and rounds, and by a thread, for long calls of NumPy's. The thread sleeps
on the main thread's processor clock while that is idle, or its own polling would make a stuck worker seem busy.

The size of the system's cached pages matters. For a file of 256 MiB on ext4, on a busy machine, once each:

| How it is mapped | First write | Read | Resident after touching one byte in each MiB |
|---|---|---|---|
| As it comes | 0.71 s | 0.036 s | 228 MiB |
| `MADV_SEQUENTIAL` | 0.10 s | 0.029 s | 227 MiB, in 0.4 ms |
| `MADV_RANDOM` | 0.26 s | 0.077 s | 16 MiB |
| First filled by writes of 64 KiB | 0.07 s + 0.07 s | 0.043 s | 16 MiB |

With large pages, a strided pass maps the whole file before any thread can look. So a file is mapped as random,
and is first filled in runs of 64 KiB if it is small beside the free memory. That halved the system time of a
spilled quantile, from 1.3 s to 0.7 s a worker (noisy).

**Strided work** still defeated that. A time series takes a few bytes from each of 3,652 maps, and each fault maps 64 KiB,
so one call of NumPy's mapped 128 MiB in 6 ms. The pager then dropped it all, and the next tile mapped it again. Filling the file in
runs of 4 KiB changed nothing, since the kernel maps a page's neighbours whatever their size. The one switch that we found is to
register the mapping with a `userfaultfd`, which brought that call to 14 MiB. It also makes a sequential read five times
slower, so it is on only for instructions whose boxes are strided (`worker/footprints.py`). A box that is small but lies on more pages than may
be held is copied out a few rows at a time.

With 135 MB a worker, a limit of 16 MiB, and two workers on a busy machine, once each:

| Along time | Before: growth of real memory, processor time | After |
|---|---|---|
| `sum` | 129 MiB, 13.1 s | 26 MiB, 0.6 s |
| `argmax` | 130 MiB, 29.2 s | 26 MiB, 0.9 s |
| `sort` | 87 MiB, 21.5 s | 31 MiB, 1.7 s |
| `rfft` | 199 MiB, 146 s | 33 MiB, 3.6 s |
| A user's function | 144 MiB, 145 s | 31 MiB, 5.7 s |
| `x.T + 1` | 136 MiB, 11.1 s | 46 MiB, 44.5 s |

The last is slower: its tiles come back to a page only after passing over the whole array. And there is a cliff where one page of
each row, read and written, is more than the worker may hold. With 28 MiB in place of 32, the user's function took 44 s.

**Damage.** An array whose check had been slow was trusted for a while, so that many small reads would not each read all of it. Damage
in that time was read and saved. Now every instruction checks just the blocks that it will read.

**A full disk** is found by `fallocate`. The worker must still play its part in the collective, so it
gets memory that forgets what is written to it, and the result carries the error. A step whose course
depends on the data, such as a sort, is not made to forget, and goes over the limit while it runs.

**Checked.** 500 random programs, a third of them with a tenth of their results' memory, and the analyses in
`tests/io/formats/test_spill.py` on ten times the memory, all with the same bits.

**The main job,** `benchmarks/main_job.py --size medium --mesh 2x4`, once each, on a busy machine:

| `--memory-limit` | Run | Spilled | Real memory a worker |
|---|---|---|---|
| None | 12.3 s | 0 | 588 MB |
| 134 MB, half a shard | 26.3 s | 28.2 ensembles in 13 cycles | 229 MB |

All nine results had the same checksums either way, in a later run that spilled 29.1 ensembles. A usual cycle
spills two ensembles, and 0.09 more, since all of a stage's results go to disk together. The first two cycles each spill
one more. So it misses the two ensembles a cycle. It also misses the limit plus 64 MiB, which is 201 MB. The arrays
in memory peaked at 25 MB, so the rest is probably mapped pages, which the system can take back at any time.

With the scheduler that plans for memory, the same job at half a shard spilled 14.4 ensembles and its workers added 169 MB
each on average, in one run on a busy machine whose answers were not checked. At first they added 323 MB: the corner of the first halo was one tile over every member of the
loaded array, and held all its chunks. Decoding such a box a slab at a time inside the reader was tried, and made the job more than twice as
slow. What works is that a tile over a file is never thicker than planned along its outermost loop.

**The pager is late on a busy machine,** and a sort once passed the limit and its 64 MiB. With the pager stopped it did so every time: by 81 MiB over the limit
for one long line, and by 179 for 16 long columns. One call of NumPy's had mapped the whole array. A spilled line is now sorted in pieces and merged,
and copies go a few pages at a time, which gives 45 and 51 with no pager at all. A chain of shifts of a file grew its workers by 99 to 108 MiB under a limit of 32, since
its buffers and the spilled pages each had a share of the same margin. Fewer pages are now held then, and it grows by 88 to 90.

**Still weak.**

- That chain still needs the pager, as one of its tiles lies on every page of the array. So does a read of a whole file into spill.
- The merge of a spilled line takes the line's size on disk once more, which the driver does not count.
- Every figure here is with the spill in the system's cache. Far beyond that cache, a pass that strides
  across the first dimension will read the disk in small pieces.
- Buffers do not spill. A sort of one long line needs a third of a shard, and is refused beyond 24 MiB over the limit.
- A checksum is checked before an operation, and not at each page fault.
- Before Linux 6.7, or where `userfaultfd` is refused, strided work under a small limit is as it was.
- The main job at half a shard is now within its limit, but [takes twice as long as it did](archives-measured.md#the-main-job-at-half-a-shard).

## How far half a shard is from the disk's pace

The aim was 2.5 times the time in memory. At 610194e6 the medium job on 2 by 4 workers took 5.2 s in memory and 86 s at half a shard, or 110 s in its first run. That was once each, on
a crowded host, with answers unchecked. **So it takes 16 times as long, and is not at its floor.**

**The floor.** It spills 16.3 ensembles, 35 GB, and that disk wrote 1.87 GB/s, which makes 19 s. The least possible is to keep half of each shard in memory and write the other
half once a cycle: 13.9 GB, or 7.4 s, and as much again to read it at that pace. So 2.5 times, or 13 s, is about what a perfect design would reach once the system's cache is no help.

**Where the time goes,** in one worker of a job of the same shards on 4 busy cores:

| | Share |
|---|---|
| Compiled loops, with their page faults. Nearly a third of it computes the edges that halos need | 32% |
| Sums of bits, which catch damage during a write | 17% |
| Comparing and copying cells to the file, with their page faults | 17% |
| Checksums, before and after each step | 12% |
| Dropping pages | 7% |
| Waiting for the driver | 8% |

Across those, 40% of the processor's time is the kernel's. The disk itself does not show. The driver also spends 8 s over the first three cycles, most of it in `passes/fitting.py`.

We guessed again that mapping single pages was the cause. With that turned off, three cycles took 29.5 s against 28.7, so nothing was changed. No one part is above a third. The rest
needs a design in which a stage reads and writes its tiles by calls, with one checksum of each buffer on the way, and no mapping. It was not built.

## Is that a regression?

Partly. Three cycles at 32x8x724x722 on 2 by 2 workers, which gives the medium job's shards, ran in turn on four busy cores, with compiling included. All ten runs had one checksum.

| | 1df7273 | 068364fc |
|---|---|---|
| Seconds in memory | 3.8, 3.8 | 5.0, 1.4 |
| At half a shard | 20.5, 19.8, 15.5 | 26.6, 19.2, 30.3 |
| The driver's processor there | 5.0, 5.7, 4.0 | 6.9, 5.8, 8.6 |
| Ensembles spilled | 3.0 | **5.0** |

The times overlap, but two more ensembles are spilled, seemingly once and not in each cycle. The warning now first names `sk.load`, where it named the forecast, so the loaded input may be spilled where it used to be read again.
We suspected `_fastest_first` in `passes/fitting.py`, wrongly. [The cause](bugs/turn-cut-in-the-wrong-place.md) was the place at which a long recipe is cut.

## Half the time, and still not the floor

The same three cycles, in turn on three busy cores. All nine runs gave one checksum of `zonal_ranks`.

| | 1df7273 | 811812b9 | Now |
|---|---|---|---|
| Seconds at half a shard | 23.5, 23.8, 24.0 | 27.6, 26.8, 26.5 | 14.5, 12.6, 12.7 |
| The driver's processor | 5.1, 5.5, 5.4 | 6.5, 6.2, 5.8 | 2.5, 1.7, 2.7 |
| Ensembles spilled | 3.0 | 5.0 | 3.1 |

Besides that cut, each change gained this much in its own part of a profile of four cycles, once each:

| Change | Part | Before | After |
|---|---|---|---|
| A spill that no schedule could avoid is taken at once, and smaller limits are not tried in vain | The driver | 8.2 s | 2.9 s |
| Sums of bits are compiled | Those sums, with their faults | 2.6 s | 1.5 s |
| A cell is compared with the file only if their sums are equal | Comparing | 0.75 s | under 0.05 s |
| A tile whose rows lie close together is mapped in runs | The forecast's faults in a cycle | 281,000 | 88,000 |

The first also keeps the small inputs, which were given up and loaded again, so that no two cycles were the same batch. The last one's gain in time was within the noise.

All 13 cycles at 32x8x362x722 on 1 by 2 workers, which also gives the medium job's shards, took 4.4, 3.7 and 3.4 s in memory. At half a shard they took 31.5, 27.4 and 31.1 s, and spilled 14.4 ensembles with the save.
That was on the same busy cores, with every answer checked. **So it takes about 8 times as long, and misses the aim of 2.5.** The 16 was for eight workers, and that run was not repeated, so the two ratios are only roughly comparable.

**It is not at the disk's floor,** and the disk still does not show. Each byte is now written once a cycle, in place. But a cycle takes a worker about 1.7 s of processor time, against 0.15 s in memory.
With eight workers on the disk above, writing a shard would take 1.1 s, and writing half of one 0.6 s. What is left, of which nothing was built:

- The stage that writes takes 1.0 s. It sums the bits four times, and a cycle takes each block's checksum about eight times.
- The halo takes 0.5 s. Its edges are computed in whole rows, so in effect all of the update is, and on pages that are mapped singly. Mapping them in runs made it 0.3 s in a trial.
- The first halo decodes the loaded ensemble 3.4 times, since each piece takes a pass of its own.
- No part of a spilled array stays in the worker's own memory, nothing is read or written directly, and none of the checking overlaps the arithmetic.

This section's work was [kept aside](work-kept-aside.md), and was not timed again when it was ported.
