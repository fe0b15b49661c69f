# Coding a chunk in one pass, and sharing a save's syncs

**Problem.** On real machines the processor limits a save and a load. On one machine, half of the main job's save passed before and after its large array was written.
All figures are from four cores of a Zen 5, on a computer with a load of 20 to 48. So trust only large ratios. Nothing ran on 32 cores or on real machines.

## Where the time went

| Share of processor time, on two stand-in machines with direct writes | Save, 2.3 s/GB | Load, 0.9 s/GB |
|---|---|---|
| The kernel | 33% | 25% |
| Of that, waking threads and switching between them | 12% | 14% |
| Python | 28% | 31% |
| Blosc, and copies | 21% | 32% |
| Checksums | 8% | 8% |
| Sealing and opening | 8% | |

The bare steps sum to 1.1 s/GB for that save, and 0.3 for the load. Python's share has no peak: a piece passes through five threads.

## Byte planes

Blosc gathered, shuffled and then tried LZ4 on every plane, though six of a double's eight are noise. `format/frames.py` now writes Blosc's frame itself, as one block.
A compiled loop splits the shard's box straight into the frame, and another joins the planes straight into the shard. LZ4 is tried from each end of a number, until a plane does not shrink.
The bytes are the same without the loops, so a successor writes the same file. A piece's checksum is computed from its chunks' checksums, and not by a second pass.

| One thread, least s/GB of four, with checksums | Encode: before, after | Decode: before, after | Size: before, after |
|---|---|---|---|
| The job's result | 0.62, 0.46 | 0.33, 0.26 | 0.817, 0.810 |
| Its input | 0.66, 0.44 | 0.30, 0.25 | 0.827, 0.820 |
| Noise, in the real shard's chunks | 0.48, 0.31 | 0.27, 0.25 | 0.756, 0.756 |
| With land as NaN | 0.63, 0.62 | 0.27, **0.30** | 0.613, 0.607 |
| As float32 | 0.76, **0.80** | 0.32, 0.28 | 0.732, 0.730 |
| That, widened to doubles | 0.83, 0.53 | 0.37, 0.27 | 0.436, 0.431 |
| Integers | 0.26, **0.32** | 0.18, 0.17 | 0.144, 0.142 |

On the job's result, zstd at level 1 gave 0.827 where Blosc's LZ4 gave 0.831, in seven times as long. Shuffling bits gave 0.820, in 1.4 times as long. Neither is worth it, and Zarr's readers know no predictor for floats.
Other programs now decode larger blocks, which was not timed. Calling LZ4 from the loop would need numcodecs's private symbols, and was not built.

## Shared syncs

| Milliseconds in the main job's save, in single runs | Before | After |
|---|---|---|
| Making ten folders and their metadata. All are written, and then synced together | 24, 71 | 5, 6, 28 |
| Syncing and counting them. It is one request, and each folder above is synced once | 35, 49 | 3, 4, 5 |
| Writing. The small arrays go beside the large one, on streams of their own. This includes the new coder | 290, 362 | 187, 213, 291 |

Making 200 bare folders with a file in each took 178 ms with a sync after each, 86 with all the syncs afterwards, and 33 with those on threads.
Small arrays join a large one only if they add a sixteenth to it at most, since a worker may hold a batch a second time.

## All together

| In turn | Before | After | Floor |
|---|---|---|---|
| Four shards of "medium": save, s | 0.52, 0.38, 0.44 | 0.32, 0.33, 0.38 | 0.1, the disk |
| Load, s | 0.26, 0.43, 0.43 | 0.35, 0.19, 0.22 | |
| Two stand-ins with 1.17 GB each: save, s/GB | 2.77, 2.61, 2.23, 2.32 | 2.33, 2.04, 2.05, 1.97 | 1.1 |
| Cold load, into pages that the host still has, s/GB | 0.85, 0.80 | 0.84, 0.72 | 0.3 |
| The same, into pages that it has taken back | 3.8, 1.8 | 3.3, 2.4 | |
| 200 arrays of 1 MB: save, s | 1.75, 2.29, 1.78 | 0.81, 0.92, 1.10 | 0.2, as one array |

**None is near its floor.** What is left:

- The threads that a piece passes through, which are how a stuck disk is left behind.
- Before a save, recovery copies the small live arrays to the driver, in three round trips of 50 ms together.
- The 200 arrays take 13 batches of 55 ms. Each array is gathered onto the same two ranks, and has its own files.
- A second thread that touches pages was not built. [Both threads of a real machine already clear pages](idle-cores-in-a-save.md) for most of a load.
- Sending fewer second copies to a slow machine was not built either.

## A replacement's slow read is not explained

Four replacements each read 1.4 GiB in 15 s. I guessed that they drew on few disks. With 16 disks in one process, one of them silent and a link of 70 MB/s, a reader took 30 MiB from each of the eight peers, in 5.0 and 5.2 s against a floor of 4.0.
The 15 s would fit one wait for the lost disk's greeting, which is 9.9 s for 64 ranks, and 4.6 s on the link. `Courier.race` does wait so if none of a file's first six disks has it. Whether that happened is not known.
