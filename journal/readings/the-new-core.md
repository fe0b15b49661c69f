# Readings of the new scheduler and the compiler

Changes to the scheduler and the compiler were read by a model that had not written them, which then
tried to break them. A few small ones were read only after they were merged. This lists what those readings found. All was fixed unless it says otherwise.
[The writers and the store](../readings-of-writers-and-store.md) have an entry of their own.

| What was read | What it found |
|---|---|
| The compiler, in five parts | Nothing, in over 2,000 programs written to break it |
| Maps, selections and thin products | A function with unseeded random numbers gave one array two values. It took [three cures](../indexing-map.md) |
| Fusion, tiling and fitting | Tiles of one element when a chunk was large beside the limit, which was as good as a hang. A slice could no longer step round a damaged chunk. A load over the limit was decoded 70 times. A dry run mispredicted a load |
| The same, **not fixed** | [More room can still make a program fail](../planning-for-memory.md). A spilled halo that is read across its first dimension let a worker grow by 139 MiB under a limit of 32 |
| Stages on the workers, and exchanges | Ctrl-C killed a late worker that tried to make zeros for an array larger than the machine, and an unrelated upload was lost with it. A wide halo of an array that is not stored was computed whole in every round, which passed the limit. That may also have been the cause of the 139 MiB, which was not measured again |

**What the readers missed.** The worst bug of the new scheduler came from the random programs, and not from a reading. A read's reply was a
view of the shard, and left after its batch. The new ordering puts readers before the stage that overwrites their operand, so under a tight
limit `x.to_numpy()` could give the values of `x - x.max()`. The worst slowness came from a new benchmark: a model of four fields ran ten times slower
than at b86cd0c. Neither was in b86cd0c. Readers, random programs and fresh workloads each found what the other two did not.

## A reading after panels, blocks of time and eviction

A fresh reader took the graph, the passes, residency, recovery, the maps and stages, the executor, spill and the compiler. The rule engine,
the passes' printed form and the collectives of `local_map` were left out. Suspicions were then tried on two to five workers:

| Tried | Result |
|---|---|
| About 2,000 random analyses of archives and saved arrays with lowered thresholds, of which 1,100 were forced into panels | The bits of `fuse=False`. No saved array was split into panels, so that case is untried |
| About 550 sessions of 50 steps near the limit, with stencils, writes, cancellations, kills and releases | No value differed from NumPy's. They found the first two faults below. Only about 30 arrays were evicted |
| 40 runs on a file under a limit of 12 MiB, each with a Ctrl-C, a kill or a changed file | The right bits, or a `StoreError` for the file |
| 18 jobs under two limits, with the workers' real memory measured | The same bits. One passed the limit by more than 64 MiB |
| Signed zeros and NaNs, on whole shards, on NumPy and compiled | The same bits |

1. **Lost data.** A cancellation could leave an array spilled on only some ranks. The driver took it to be in memory, so `x += 1` wrote over the
   file and kept its old checksums, and `x` read as damaged from then on. Such a result now gets new checksums. One session met it, and only once.
2. **A crash.** Arrays too small to spill may pass the limit by its slack. `mesh.wait()` then raised a `ValueError` from the fitting.
3. **A race.** Two meshes in two threads share the remembered tilings, and one could clear them under the other. It showed only when they were cleared at every turn.
4. **Memory, not fixed by this reading.** A chain of rolls of a file, with spill, let a worker grow by 104 to 108 MiB under a limit of 32, on a very busy machine.
   Planned scratch, the spilled pages that a worker may always hold and the pager's lateness all draw on the same 64 MiB.

This reading too found faults, so by our own rule another is due.

## A reading after writes in panels, threads and one-pass variances

Another fresh reader took recovery, cancellation, residency, the graph, the executor, spill, exchanges, the stages, the compiler, and the
latest changes to the rest of the source. The passes were read only where they had changed. It aimed at places where two mechanisms meet, on one to four workers:

| Tried | Result |
|---|---|
| About 200 sessions of 40 steps under a limit, with loads, saves over loaded names, Zarr writes, kills, releases and Ctrl-C. In 83 the limit also held through recoveries | No value differed from NumPy's. They found the first fault below. Only 18 arrays were evicted, so eviction with checkpoints is still thinly tried |
| 102 random analyses of saved arrays, of which 57 were in panels | The bits of `fuse=False` |
| 574 programs of sorts, transforms and shifts in place, on one worker with four cores | The bits of `fuse=False` |
| 65 writes of a Zarr array over itself, most with a kill or a Ctrl-C | Every element was old or right, and the arrays kept their values or raised |
| 370 operations under a small limit, with one worker's disk filling at a random moment | The right answer or a `StoreError`, and the operand survived |
| 96 Ctrl-Cs at random points of a release or a recovery, after the fix below | The right values. An agent that is abandoned as it starts may print a traceback |
| Spilled sorts with zeros and NaNs, weighted sums and covariances | The same bits whatever the limit, or the fusion |

1. **A race.** Ctrl-C could cut short the closing of a session whose listener was still ending its workers. The next workers were then started
   at once, and the listener ended those too, which showed as a `ValueError` about a descriptor. A second close now finishes the first.
   The first guess, a stale list in the launcher, was wrong, as its test showed.
2. **A spread of zero.** The one-pass `std` of singles took the integers within 5 of ten million for a constant. Another change had just mended that for plain
   reductions. **It remains for a group** of thousands of terms whose spread is under about four `eps` of its mean, which is within the documented bound.

So this reading found faults too, though none lost data.

## A reading of the frozen source

A last reader took the final changes: joined files and their formulas, compiled reductions and weighted sums, tiling, slab exchanges, spill and
takes of wide rows. It also read the API's products, subscripts, creation, manipulation, random numbers and linear algebra. It used one to three workers,
and tried no kills, no Ctrl-C and no second writer of a store:

| Tried | Result |
|---|---|
| 304 random programs on arrays of 3 to 5 million elements, with reshapes, takes, redistributions, reductions and weighted sums. 86 ran under a limit of 24 MiB | The bits of `fuse=False`, and NumPy's values to a loose tolerance |
| About 200 concatenations of files that were each given a formula, with constants, signs of zero and dtypes that differed between files | NumPy's values and dtypes |
| 108 analyses of `open_mfdataset` with a `preprocess=` | xarray's values, to within rounding |
| Concatenations of arrays in memory whose files had since been deleted or overwritten | The first fault below |
| 208 awkward calls of the API, on two meshes | The other faults below. A few that NumPy accepts are refused, such as `compress` with too long a mask |
| 26 distributions, with 20,000 draws each | None differed from NumPy's by a Kolmogorov–Smirnov test at 0.001 |

These were the faults at the time of the reading, which itself changed no source:

1. **A needless error.** `concat` read the files again though its operands, or what they were computed from, were in memory. If the files had gone, it raised a
   `StoreError`. It never gave a wrong value, and the operands were unharmed.
2. **A wrong answer.** `triu_indices(n, np.uint8(0))` was empty, since `k - 1` wrapped round.
3. **An overflow.** An `einsum` of three `float16` operands rounded each product to half precision, and gave infinity where NumPy gives a number.
4. **A difference from NumPy.** `np.maximum.at` on integers, with repeated indices and values too large for the target's dtype, gave other wrapped values.
   Once values wrap, the answer depends on the order of the updates.

The second and third were then mended. The first has a cure, which review turned down: with one small file of twelve in memory, the whole archive was
spilled twice, or refused. So it is [listed as a limit](../../docs/limits.md), and the fourth [as a difference](../../docs/accuracy.md#where-we-differ-from-numpy).
