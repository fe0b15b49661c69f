# Planning a product on a long mesh of 4,096

**The problem.** At 64x64 every case of `benchmarks/analyses/cheapest.py` planned in under 2 s. On (4096,), 2048x2, 8x512 and 16x16x16, products took 2.4 to 10 s.
They run [on a grid of their own](product-grids.md), in about 320 panels, each with exchanges of its own. Processor seconds, one run each, with each change added to those above it:

| | `a.T @ b`, (4096,) | `a @ b`, (4096,) | 128 products, 2048x2 |
|---|---|---|---|
| Before | 7.2 | 3.8 | 4.1 |
| Forwarding is not worked out if the senders are too few for it to be even | 4.7 | 2.7 | 3.0 |
| Selections look neither into strided panels, nor into an exchange that gives as much as its operand has | 1.1 | 1.4 | 1.8 |
| A map of one run is counted from the cuts, with no sort | 0.8 | 0.9 | 2.2, by noise |
| A grid makes each map once | | | 1.7 |
| Forwarding stops once it sees that peers are few | | | 1.3 |

The bytes moved did not change. Over half of the time had gone on forwardings that were then rejected. *Wrong guess:* that it went on making the plan. A sampler of the main thread said so, but the passes run on another.

On (4096,), 1x4096, 2048x2, 8x512 and 16x16x16, no single operation of the benchmark now takes over 1.3 s. A loop of ten products takes up to 2.3.
A prime mesh, (4093,), took 7 s to find that it has no second axis to forward along, and now looks at that first.

**The four cases that still fail.** Three are explained [here](moving-less.md#not-reached) and [here](product-grids.md). `sort(x, axis=None)` of floats sends twice its bound, since it first puts the
elements in order of position. The sort is stable, and 0.0 and -0.0, or two NaNs, are equal but differ. Integers are sorted from where they lie.
