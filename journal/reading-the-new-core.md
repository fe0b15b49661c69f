# Readings of the new scheduler and the compiler

Changes to the scheduler and the compiler were read by someone who had not written them, who then
tried to break them. A few small ones were read only after they were merged. This lists what those readings found. All was fixed unless it says otherwise.
[The writers and the store](readings-of-writers-and-store.md) have an entry of their own.

| What was read | What it found |
|---|---|
| The compiler, in five parts | Nothing, in over 2,000 programs written to break it |
| Maps, selections and thin products | A function with unseeded random numbers gave one array two values. It took [three cures](indexing-map.md) |
| Fusion, tiling and fitting | Tiles of one element when a chunk was large beside the limit, which was as good as a hang. A slice could no longer step round a damaged chunk. A load over the limit was decoded 70 times. A dry run mispredicted a load |
| The same, **not fixed** | [More room can still make a program fail](planning-for-memory.md). A spilled halo that is read across its first dimension let a worker grow by 139 MiB under a limit of 32 |
| Stages on the workers, and exchanges | Ctrl-C killed a late worker that tried to make zeros for an array larger than the machine, and an unrelated upload was lost with it. A wide halo of an array that is not stored was computed whole in every round, which passed the limit. That may also have been the cause of the 139 MiB, which was not measured again |

**What the readers missed.** The worst bug of the new scheduler came from the random programs, and not from a reading. A read's reply was a
view of the shard, and left after its batch. The new ordering puts readers before the stage that overwrites their operand, so under a tight
limit `x.to_numpy()` could give the values of `x - x.max()`. The worst slowness came from a new benchmark: a model of four fields ran ten times slower
than at b86cd0c. Neither was in b86cd0c. Readers, random programs and fresh workloads each found what the other two did not.

The last reading of the scheduler still found faults, so by our own rule another is due.
