# Sorting by exact cuts, and quantiles without sorting

**Problem.** A line too long for one worker must be sorted stably, into even shards, with under one shard of
memory beyond the result. Real data is full of ties: land is one value, and labels are a few.

**Options**, weighed and not built, but for the last:

- Sample sort. Shards come out uneven, so the driver must wait to learn the layout, and then rebalance.
- Merging neighbours, or a bitonic network. Even, but every element moves many times.
- Radix passes. Several all-to-alls, and nothing for complex numbers.
- Find the exact element at each cut, and send every element once.

**Choice.** `select` is a quickselect over the workers' sorted runs, for all cuts at once, in which ties are
ordered by worker and position. So the result's layout is known beforehand, even if all elements are equal.
Its pivots are drawn at random, but what it finds is unique, so no bit depends on them.

Each worker's share is cut again into 8 buckets, or 24 for `argsort`, and one is filled in each round while the
run's pages are handed back. Without that, `argsort` would hold keys, positions and their order all at once:
three shards beyond its result. A descending sort is the same code with the lines and the workers reversed.

**Stable, from an unstable sort.** NumPy's vectorised sort is far faster than its stable one. Equal reals differ
only in the sign of zero, so `sort` puts those signs back afterwards. `argsort` sorts each key's leading bits
packed with its position, and mends the few that the lost bits leave out of order.

**Quantiles.** Many lines are brought whole in panels. NumPy's `nanquantile` loops over lines in Python; ours sorts
a tile of lines at once, and finds where each one's NaNs begin. The `lines` rule leaves the dimensions in their order, so
that the transposition happens in cache and not in the exchange. For a few long lines, a sorted copy would be a
whole shard. So a sample cuts the values into ranges, one pass counts them, and a second keeps only those that matter.

**`unique`** drops repeats tile by tile before anything moves, so labels cost almost no memory or traffic. Its result
is left at the front of a shard-sized buffer whose other pages are never touched, as a step's shapes must be known
before it runs.
