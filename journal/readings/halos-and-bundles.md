# A reading of hidden halos, shared tiles, the faster loops and bundles

All of it ran on one computer. No wrong answer, loss or hang was found.

## What was found

- **The wider tree gave one rank 64 more links on an axis of 70,** where a gather goes by a tree just to keep them few. It spared one level of three there.
  A tree is now widened only if each of its axes then takes one level. Meshes up to 64x64 are as they were, so an axis of 64 still gives its root 63 links.
- [A stencil failed on a worker that could start no thread](../bugs/halo-without-a-thread.md).

## What held

| Trial | Count | Compared with |
|---|---|---|
| Loops of `tests/worker/random_stencils.py`, on 2, 3, 2x2 and 2x3, over TCP and MPI, with one to three threads | 468 | NumPy's bits. With sums: NumPy's values, and the uncompiled bits where no fault was made |
| Of those, at the default size of tile | 32 | |
| The same generator, with no threshold lowered | 40 | The bits of 1df7273, sums included |
| Formulas, reductions and thin products of six dtypes, with NaNs, infinities and both zeros | 258 with AVX-512, and 229 with AVX2 | The bits of `fuse=False` |
| Moves, sorts and scans of 13 dtypes, with forwarding forced, on 12, 2x2, 2x3 and 2x2x2, with MPI, spill and cancellations | 1,091 | NumPy's values |

Most of the loops hid a halo, over a third kept one, and about a seventh sent one ahead. The workers counted wide tiles, sweeps and shared parts as well.
With no threshold lowered, wide tiles are rare: none of those 32 had any. The main job has them on planes of 540x540, and so did a stencil in float32, which had NumPy's bits.
Between two uses of a halo the loops write to its source, to a view of it, through a mask and by `out=`.

They met 175 cancellations, 83 interrupts, 77 short pauses, 24 killed workers, 59 errors in a function or a power, and 63 caps on the size of a spill file. Those
came at random moments, so not all fell within a trade. Six of the caps raised `StoreError`, and every other loop was right. In the last 260, nothing was held once the arrays had gone.
Under a limit of 2.5 MB with no spill, 60 loops peaked at 2.47 MB, and one was refused.

A worker that was stopped for good, during slowed halos or forwarding, was named after 15 s over both transports. The bits were right after `recover()`.

## Not tried

A real network, an Intel processor, and forwarding in rounds at the size where it is chosen. Few of the kills met a halo that was being sent ahead.
