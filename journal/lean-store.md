# Saving and loading at the hardware's pace

It builds the features `sharding` and `blosc` of [the second format](store-format-2.md). The save was 118 s of the main job's 283, and the load 27.

Figures are from five cores of one virtual machine whose other cores were busy (load 25 to 160), so trust ratios. The data is 17 plus uniform noise of 0.2, which compresses 1.33 times.
"s/GB" is processor seconds for each GB of array, in all processes. Fresh pages cost 0.2 to 2.7 s/GB there from one run to the next, and every load pays that.

## The result

| | deade01c | Now | Target |
|---|---|---|---|
| Save, two copies, s/GB | 7.7 (6.6-8.4) | 2.9 (2.7-3.4) | 2.5 |
| Cold load, s/GB | 1.7 (1.6-1.7) | 1.1 (1.1-1.3) | 0.6 |
| Warm load, s/GB | 1.4 (1.2-1.6) | 0.9 (0.9-1.1) | |
| Load into pages that exist, in one process, s/GB | | 0.52-0.59 | |
| Share of a real shard that a patch of 16 by 16 reads, by its chunks' shape | All | 1/48 | |
| `main_job.py --size medium`, save, s | 2.56, 2.87, 2.05 | 1.74, 1.36, 1.63 | |
| The same, load, s | 1.65, 0.63, 1.06 | 0.89, 1.08, 0.89 | |
| A tiny save; a tiny load, ms | 61; 16 | 58; 19 | |

The first three are `store_speed.py --size 4x25x1080x1080 --mesh 2x2 --machines 4`, three runs each, and include the links' sealed records. With shards of 470 MB a save took 2.45 to 2.65.
So the save is near its target and the load misses: half of it is fresh pages. The medium load is no faster than it was.

Two things were slower, in one sitting of medians. A save of 8 MB a worker took 118 ms against 80, as it is one stream where it was two. A sum over a save that streams through a 64 MiB limit took 1,073 ms against 810, as it now decompresses.

## Each change, in turn

| Save and load on four stand-in machines, s/GB | Save | Load |
|---|---|---|
| Before | 6.0-10.2 | 1.2-2.7 |
| Sharded, compressed, direct; eight threads, pieces of 1 MiB | 8.5-9.0 | 3.9-6.1 |
| Only as many threads code as the worker has cores; chunks of 700 KiB, not 240 | 7.9-11.6 | 4.2-5.8 |
| Pieces of 4 MiB; threads and open files kept for a second | 2.5-2.7 | 1.8-2.6, of which 1.1-1.8 in the kernel |
| The floor, by the prototype | 1.6-2.3 | 0.4, without fresh pages |

**The first version was slower than what it replaced.** I had taken a request for 0.3 ms. It was 0.8 ms alone, of which two new threads were 0.7, and about 2 ms among eight streams.
Finding a file safely takes some 30 system calls, and at each Python's lock went to another core: 46 context switches a piece. The same code on one core took 0.8 s/GB where five took 1.8 to 2.3.
The last row's changes were made together, so their shares are not known.

**Blosc's own block size** made its buffers fresh pages for every chunk: one fault for every page of data. With blocks of 8,192 elements a load's kernel time went from 0.75 s/GB to 0.25.

## Compression and the page cache, for one copy

The medium ensemble on 32 workers, six runs of each, in turn.

| | Save, s | Save, s/GB | Load at once, s |
|---|---|---|---|
| Before | 1.42-1.58 | 2.65-2.99 | 0.52-1.16 |
| Direct, compressed | 1.11-1.29 | 1.37-1.62 | 0.84-1.36 |
| Direct, not compressed | 1.19-1.64 | 1.01-1.29 | 0.97-1.56 |
| **Cached, compressed** | 1.01-1.29 | 1.63-2.18 | 0.37-1.36 |
| Cached, not compressed | 1.23-1.49 | 1.40-1.84 | 0.49-0.81 |

Compression pays even so, since many cores share one disk. But no disk is as fast as the cache, so direct writes made the next load slower.
A worker's own copy therefore goes through the cache if its shard is under a quarter of its share of memory. A read asks the kernel for one byte without waiting, and goes directly if that is not there.

## Where it departs from the design

- **Compression is chosen for each chunk.** Trying chunks first would need a round before the metadata is written. Blosc has frames that are not compressed, and we write those ourselves, with no copy. After a chunk that does not shrink by a tenth, 15 are not tried.
- **Chunks are thin along the first dimension.** A stage that streams holds one chunk's thickness of the shard, which for cubes is a fifth of the real one. The other dimensions are cut about equally often. Cubes would make the surface, `x[:, 0]`, read half of a shard.
  It reads a quarter, where it read a fiftieth: that is the patch's price. Equal cuts gave a tenth, but the patch then took 1.7 to 3.2 s on 16 real machines, so blocks over 1 GiB lean towards cubes.
- **A real shard is 32 files, on up to 16 streams.** With eight of each, those machines wrote for 24 to 50 s against a bare floor of 16 to 35, with 40% of their cores idle: a path had one request at a time. The new numbers have not been measured here.
  Placing 16,384 files takes the driver 0.5 s. For 24 TB it is 3.4 s, and the manifest has 3.7 MB.
- **A plan has room for two streams.** Counting all of them refused programs that had fitted. The others run in memory that is to spare.
- **A bucket's files have at most 8 MiB,** and one request each. An upload in parts takes as many requests, and leaves parts behind that nobody sees.
- **Groups are not voted.** They are dealt from the sorted names of the disks that answer, so they shift when one is away. A copy that goes around a disk, or that repair makes, may leave its group.

## A disk that drops out of a stream

A piece is one request, and a server keeps nothing that it needs. Pieces are added to a draft, which takes the file's name once it is synced, so a late request spoils nothing.
Each reply names the server's run and the draft's inode. A restart may have lost what was not synced, and a colleague may have put another file there, so either ends that copy.

The first piece is hedged as a chunk was. Later, a lagging disk is borne for as long as the file has taken so far, and is then left. The other copy goes on, and the file is encoded again for a new disk; the marks must agree.
With a real server stopped in mid-file a save of 0.9 GB took 10.5 s, and with one killed 1.2 s. Both had two copies of everything.

Two copies of a large file are likelier both to be damaged than two of a chunk were. So `verify` and repair put them together a chunk at a time, as a load does.

**Wrong at first:** ties between peers went to one fixed distance, and all were tied again after each round. So all eight files went to one peer. Loopback could not show it, and a test of the placing did.

## Not done

Chunks are decoded into a buffer and copied, even where one is contiguous in the shard. Uneven shards are still moved onto Zarr's regular grid, which cannot describe them. A fetch for repair does not overlap its reads and writes.
