# Sliding windows that are never stored

**Problem.** xarray's `rolling` pads an array, takes `sliding_window_view`, and reduces the new axis. Stored,
the windows of a 30-day mean are 30 times the array. Even unstored, a plain reduction reads each element 30
times, through a gather that transposes, because the window axis comes last and time comes first.

**Options.**

- A lazy value that makes windows as they are read. Not built: a slice or a transpose stores a lazy value,
  as does `fuse=False`, so the memory would depend on what came next.
- A strided view of the shard and its halo, with ordinary reductions. Built, and it is what `median` and
  products use.
- Running sums, which add one element and take one away. Not built: they cancel, one infinity spoils all
  that follows, and the bits would depend on where a shard starts.
- Spans of 1, 2, 4, ... elements, each made from the last, joined as the length's binary digits say. Built.
  A length of 30 takes 7 passes over a block in cache. It serves every monoid, and a window's bits depend on
  its own elements alone, so they are the same on every mesh.

**Choice.** The view, which remembers what it is a view of (`driver/special/windows.py`). A reduction over the window
axes goes back to that source. The variance still visits each offset, as it takes distances from each
window's own mean; the mean of squares would cancel on temperatures in kelvin.

**What went wrong**, found by dry runs of 3 TB on 16x32 and by reading the meter:

- `nanmean` built from a rolling sum and a rolling count added 2.7 shards. One kernel for both adds under 1.
- `as_strided` hides its buffer behind a helper object, so the workers' meter would have counted every window.
- A lazy result is refused if it could never be stored, so `(windows * weights).sum(-1)` was refused under a
  limit that it fits in easily; and `zeros_like(windows)`, which xarray's sum uses, took 31 shards. Values
  now carry `repeats`, and both add one shard.

**Still weak.** Along a split axis the view needs each shard and its halo in one buffer, which is a copy. A
slice or transpose of the view forgets its source, and is reduced the slow way.

[Later](every-operation-a-rule.md) the array came to know its source, so slices and transposes keep it.

The speed has not been measured on a quiet machine. `benchmarks/analysis_functions.py` times it against NumPy.
