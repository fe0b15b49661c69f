# Explicit cuts, and dimensions that remember their factors

**Problem.** Real grids divide evenly over no mesh, and the main job slices, shifts and flattens split
dimensions in every cycle.

**What others do**, from reading and running them before this library was written:

| | Uneven shards | `x[1:]` on a split dimension | Flattening |
|---|---|---|---|
| DTensor 2.13 | Chunks of ceil(n/p): 3,600 rows on 512 ranks leave 62 empty | All-gathers; about 45 all-gathers a cycle in the main job | A special strided shard; `reshape(-1)` of 7x6 on 4 ranks raised |
| JAX 0.10 | Refused | An error unless the new length divides | Pure merges and splits only |
| Heat 1.8 | Any sizes, but one split dimension | Stays put | Resplits first |

**Choice.** Each split dimension lists its cuts, so each worker owns a box. Uneven, empty and nested shards
are then one case, and a forward slice only works out new cuts. Padding was not tried: every kernel
would have to mask it.

Boxes alone cannot describe a flattened array whose inner dimension was split, and the main job's
`reshape(anomalies, (members, -1))` would move the whole ensemble there and back in each cycle. So a merged
dimension keeps its factors, each with its own cuts.

**The price.** Equal placements no longer mean equal layouts, and no code may assume balance; Heat's
issues 668, 754 and 880 are all of that kind. The rule checker therefore gives 60% of its operands random
cuts, nesting orders and factors. Slices skew the load, so a result three times its fair share is rebalanced.
A factored dimension is made plain before a read, and before an exchange that cannot match its factors.
