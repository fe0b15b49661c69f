# The memory bound, on real memory

**Problem.** Exchanges gave right answers on tiny arrays, and our own counters kept the bound. The
promise is about the process's real memory, so we reset and read `VmHWM` around 150 random pairs of
placements and some 30 other operations, with shards of 31 to 125 MiB.

| What broke | Peak, in shards | Cause | Fix |
|---|---|---|---|
| Any move to a new `Partial`, source given up | 1.5 to 2.0 | Ranks that hold the identity filled their result at once, before sending | They fill it round by round |
| `Partial` to `Partial` on another axis, source kept | adds 1.18 | The same, on top of the middle step | The same |
| `cumsum` of a flattened matrix | result + 0.99 | It moves to a plain layout, then scans into a new array | A scan overwrites an operand that nothing else sees |
| `donate=True` after a `reshape` | refused, though it fitted | The ledger credited only memory that the value owned, and a view owns none | A view that is alone takes over its base's bytes |

All 240 pairs on 2x2, and 200 random ones in three dimensions on 2x3, then held (`make movement`).

**Transposed sources** were found by reasoning. Rounds go in C order, so when the rows underneath a
transposed view are shorter than a page, every round reads every page and none can be released.
Chunking pieces in the source's memory order would need both ends, and so the driver, to know
strides. Instead the sender looks at its own release schedule and, only if that lags by more than
an eighth, first copies itself into C order slab by slab, releasing as it goes.

**The ledger's lag.** Donation first took a flat three quarters of the source off the books. That
predicts too little when the first step's result is small, as in a reduce-scatter. Donation is now
the same "spends" that a plan uses between its own steps, plus a lag of a quarter of the result.
`x = x.redistribute(...)` is still admitted as two shards: at the call nothing says that `x` will be
rebound, and reading the caller's bytecode to guess seemed worse than a documented `donate=True`.

**Wrong guesses.** We expected loops of views to leak. Over 100,000 operations the driver gained at
most 700 small objects, and workers under 2 MiB. The dry run of the 3 TB job needed no work: 0.6 s,
39 MB, and 0.32 ensembles moved (0.86 at "medium" on 4x8).

# The speed of exchanges and streamed products

`benchmarks/micro/redistribute.py` on an otherwise idle 32-core AMD EPYC VM, 4x8. Seconds, as the range
of three runs' medians, with NumPy and Dask run between them.

| | Before | After | Peer |
|---|---|---|---|
| Rows to columns, 4 GiB, donated (peak 1.07 shards) | 0.71-0.88 | 0.75-0.79 | Dask's best (`tasks`): 1.45-1.85; `p2p`: 7.2-8.2 |
| The same, source kept (peak 2.03) | 0.60-0.68 | 0.58-0.63 | |
| Columns to rows, donated | 0.69-0.76 | 0.53-0.66 | |
| Product of 8192 (adds 1.78, then 1.48 shards) | 4.5-5.6 | 2.7-3.1 | NumPy on all cores: 1.7-2.0 |

- **A third fewer rounds, and taking pages in one call,** made no difference to rows to columns
  that stands out from the noise. Releasing costs about 0.15 s, in small pages.
- **Huge pages** are now chosen by how many separate fronts the result grows from, not by its number
  of pieces. Columns to rows has one front.
- **The product** spent a third of its time on 224,000 page faults a worker: every block was copied,
  multiplied into a fresh temporary and then added. Calling NumPy's own `gemm` with beta = 1 on
  blocks in place, and reusing panels' pages, left under 6,000. That reached 61-66% of NumPy.
- **Column panels are gathered as rows,** so that pieces land in place and a panel takes one round,
  and panels may take half a shard. This came after the table above. In three later runs the product
  took 2.25, 2.00 and 1.96 s, and NumPy 1.64, 1.63 and 1.59 s between them: 73, 81 and 81%. It
  now adds 1.82 shards.

## Indexing and masks

`x = x[:, order]` and `x = x[mask]` held their whole source until the result was complete.

An index along a later dimension now goes in four to seven slabs of the earlier ones, and frees each. The slabs are fixed by the plan, since
all the workers that trade rows must agree on them, so a source that is kept pays for them too: its rows are routed again for each.

A mask could be freed in order, but that gains little. The workers that share each row all send their first rows to one worker, whose result is then full before
it has freed much: half of its source with two such workers, and a 32nd with 32. So the mask is taken in pieces, in an order in which any first few are spread
evenly. A result of under a quarter of the source is taken in order, as before, because each piece costs a round of messages.

Real memory in shards, and seconds, from single runs on a busy machine:

| | Before | After |
|---|---|---|
| 6000x6000 on 2x2, `x[:, order]` | 2.03, 0.55 s | 1.31, 0.30 s |
| The same, `x[x >= 0]` | 2.42, 0.77 s | 1.46, 0.89 s |
| 20x1500x1500 on 1x6, `x[..., order]` | 2.06, 0.96 s | 1.32, 0.62 s |
| The same, `x[x >= 0]` | 2.52, 1.46 s | 1.55, 1.74 s |

Not done: an index along the first dimension frees only a permutation of long rows, as before. An array of one dimension, or with fewer
than 16 elements beside each index, still holds both.
