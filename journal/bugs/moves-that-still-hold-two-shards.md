# A few moves still hold two shards

Kind: promise. State: partly fixed.

Found by the reader who wrote [this review](../readings/moves-design.md).

## How it showed

- A write in which each writer has only one chunk takes 3.5 shards.
- `x = x + x.T` took 2.1 to 2.3 if the rows of a block have under a page, as for a shape of (64, 8000, 64). It took 2.2 for (1000, 12, 1000) on a mesh of 2 x 2. It still takes 2.03 for blocks of 11 MiB that are split both ways, on a mesh of 2 x 8.
- An all-to-all of 2 MiB shards among 256 workers takes 8.7 MiB, where the bound and its floor allow 7. A run of moves of several shapes
  among 512, with shards of 8 MiB, peaked at 17.4 to 18.4 MiB, where 15.9 is allowed. Each is within the bound but for the cipher's 4 MiB of code.

Two more turned up while those were mended. `x > x.T` took 2.25 shards. And since small exchanges are [forwarded](../small-collectives.md), the all-to-all on 256 workers had come to take 14.5 MiB.

Most of the fix and its figures are from [the work that was kept aside](../work-kept-aside.md).

## Cause

A chunk was whole in memory to be encoded, beside the array that the program keeps. Memory goes back only in whole pages. And the first link to
another machine maps the cipher's code, which a machine's workers share, but which alone takes all of the floor.
`x > x.T` is cut into panels, but fusion put all of their stages into one, so all were moved first. A forwarded exchange held its source, its parcels, their lots, the arrivals and its result.

## Fix

**Writes.** A huge chunk is never whole (`writing/strips.py`). All writers are sent the same strip of their chunks at once, a sixteenth of a shard, and append its encoding to the file.
That takes 1.2 shards uncompressed, and 1.4 with Zstandard. It is one step, as a successor could not go on with a compressor that an earlier step had left open. These were weighed, and not built:

- Spilling the moved array. That writes it twice, and the encoded chunk is still whole.
- A frame of Zstandard for each strip, which needs no new dependency. But older numcodecs reads only one frame.
- Splicing Blosc's blocks under a header of our own. A mistake there would spoil people's files.

**Transposes.** Rounds follow the dimensions that the transpose leaves
in place, wherever they are, as they did [leading ones](move-read-as-a-view.md). That takes 1.1 to 1.4 shards, but only if those dimensions have eight elements on a worker.
Otherwise mirrored blocks were first swapped a phase at a time, and a phase's results written over its blocks. Over 31 shapes on 2 to 8 workers the worst fell from 2.21 shards to 1.74.
Following shorter dimensions too (2890c495) left 2.04, and was taken out.
Blocks that are split both ways have no such phases. Now each round takes an L of every piece, which is its own mirror image, so its results replace just what it read.
If the result lies transposed, it is then copied into C order, in two passes if one would split most pages.

| Shards | Before | `x + x.T` | `x.T + x` |
|---|---|---|---|
| (1000, 7, 1000) on 2 x 2 | 2.13, 2.20 | 1.18 | 1.40 |
| (3400, 2, 3400) on 2 x 8 | 2.02, 2.00 | 1.02 | 1.00 |
| (1000, 7, 1000) on 4 | 1.43, 1.92 | 1.15 | 1.17 |

Shards of just under 8 MiB, as of (4000, 4000) on 2 x 8, were thought too small to be worth combining, and so took 2.13. A move is now combined from 4 MiB.

**Panels.** Stages that take different moved panels are not merged. `x > x.T` takes 1.2 to 1.6 shards.

**Tiny shards.** [What is kept for each peer](memory-for-each-link.md) was cut by more than half. A hop now packs its lots straight from the source, and takes the pages that the last one freed.
On 72 workers of one machine, a dropped source of 2 MiB peaks at 3.9 MiB, where it took 7.0.

**Still open.** A chunk is whole if its codec or its library needs that: Blosc, filters, times, a chunk that is only partly written, Icechunk and NetCDF.
Those copies are counted against `memory_limit`. Refusing them whatever the limit would stop ordinary writes, such as Blosc chunks of 100 MB from shards of 250, so they are allowed.
The case on 256 workers takes 11.8 MiB, and allows 7. Its `x = x.redistribute(...).persist()` keeps the source, so 4 MiB is arrays. Another 1.7 is left by drawing them, and 3.3 is code.
Mapping the cipher's code as a worker starts would only move it out of the measure.

## Cost

At first a write in strips took 1.3 to 1.8 times as long as before, and `x + x.T` on 2 x 8 took 2.7 to 3.2 times. So a thread now encodes each strip while the next is fetched, and the copy into C order has four parts, and not sixteen.
These are milliseconds, from three alternating runs on a machine of 32 cores whose host was busy, so only large differences mean anything:

| | Before | After |
|---|---|---|
| One chunk of 31 MiB for each of 4 workers, from rows to columns | 210, 447, 218 | 540, 273, 204 |
| One of 20 MiB for each of 32 | 885, 1,501, 897 | 988, 1,518, 1,007 |
| Chunks of 69 MiB on 32 | 1,155, 1,845, 1,104 | 1,194, 867, 950 |
| `x + x.T` of (1000, 7, 1000) on 2 x 2 | 78, 102, 27 | 35, 34, 44 |
| `x.T + x` of the same | 54, 67, 31 | 79, 72, 71 |
| `x + x.T` of (3400, 2, 3400) on 2 x 8 | 189, 150, 68 | 212, 193, 120 |

So a result of short rows that lies transposed still takes up to about twice as long. From rows to columns, all writers need the same senders at once, which a slow network would show more.

A write in strips leaves no transcript, so a machine that is lost later in that epoch is recovered by a restart, and not by a successor. Its gzip is zlib's, which is slower than libdeflate; that was not timed.

## Tests

Expected to fail: `a_write_of_one_blosc_chunk_for_each_worker_passes_two_shards` in `tests/plan/cases_bounds.py`, and only with `--thorough`,
`an_all_to_all_of_tiny_shards_among_hundreds_of_workers_passes_the_floor` in `tests/cluster/cases_scale.py`.

Passing: the other cases of writes and transposes in `tests/plan/cases_bounds.py`, and `an_all_to_all_that_is_forwarded_at_once_passes_the_floor`; the last three of `tests/plan/test_moves.py`; `tests/io/formats/test_strips.py`.
