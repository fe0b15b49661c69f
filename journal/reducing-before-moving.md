# Reducing before moving

## The problem

A rule sees one operation. `x.reshape(years, days, ...).mean(1)` moved all of `x`, since the years do not
end where its shards do, and at 3 TB it spilled the copy. So did the mean of a flip, a roll or a
concatenation. To sum first changes the order of adding, so it must be a rule. But the move may already have
been made, by a print, `persist` or the end of a batch, and its source may have gone.

## Options

Only the last was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| The value remembers its source's node, and the reduction starts from that | If the source has gone, it is computed again from its lineage, or is lost. If it is held, `x = roll(x)` keeps two arrays |
| The same, but a moved array is moved back if its source has gone | Every sum of a persisted concatenation would move all of it, where it used to move nothing |
| Keep the moved layout's order, and compute its tree's branches at the source | No bit changes, but a cut sends a row for each level of the tree: four on average for 360 days, against one |
| A concatenation's dimension is factored, so that nothing moves | It suits only equal operands, and every later shift pays |
| **Segments that are whole on both sides** | |

## The design

A value that one large exchange has made gets an `Origin`: that exchange's layouts and maps, and no node. It
passes through elementwise steps and `zeros_like`, and through a transpose that is undone, as xarray's group-by
does. A view that has been written to loses it, since whether it would have one depends on the collector.

The rule cuts each moved dimension at the cuts of both layouts, and wherever a group ends. Each segment is summed
pairwise by itself, so its total has the same bits on either side. The plan takes the totals *after* the move, sends
them home, and finishes there. That is cheap for an array that has been computed. `passes.hoisting` then
sees a move that only such totals read, and takes them at the source instead. So nothing at the call asks what has
been computed, and `fuse=False` checks the pass.

Where the moved dimensions are not reduced, no bit changes, and the pass needs no rule. It works on any step
whose map takes those dimensions an index at a time, so a group-by of a flipped array goes first too. Weights and
means follow to the source (`ops.following`), which is how `std` gets there.

`cumsum(x[::-1])[::-1]` is a pass too. A rule with a suffix scan would have moved a persisted flip twice. A flip
with mirrored cuts would have made `x[::-1] + y` pay for a halo whenever the shards are uneven.

## Each change by itself

The busiest link, from `benchmarks/analyses/cheapest.py`, on 16x32, before the prices and routes were changed.

| Change | Case | Before | After | Bound |
|---|---|---|---|---|
| Segments | 3 TB, annual means | 5.37 GiB, and 2.7 TiB of spill | 3.52 MiB | 3.52 MiB |
| | Coarsening 20x20 | 266 MiB | 0.92 MiB | 9.1 MiB |
| | 3 TB, mean of a concatenation | 5.30 GiB, and 2.6 TiB of spill | 7.9 MiB | 7.9 MiB |
| The pass alone | 3 TB, mean of a flip | 10.9 GiB, and 2.7 TiB of spill | 111 MiB | 111 MiB |
| | Mean of a roll by half | 1.89 GiB | 19.3 MiB | 19.3 MiB |
| Mirrored scans | `cumsum` from the end | 3.10 GiB | 6.8 MiB | 7.0 MiB |

## What it costs

Milliseconds on three workers of one shared machine, where a move is only a copy, for 320 MB of doubles. Each is the
least of five calls, and the range is over three pairs of alternating runs, some beside other work.

| | Before | After |
|---|---|---|
| Annual means | 49 to 105 | 22 to 29 |
| Coarsening by 20 and 250 | 111 to 177 | 20 to 30 |
| Mean of a flip, along it | 81 to 134 | 17 to 25 |
| Mean of a concatenation | 86 to 136 | 24 to 49 |
| Annual `nanmean` | 63 to 95 | 80 to 139 |
| Annual `std` | 70 to 119 | 100 to 143 |
| Annual means of a reshape that was persisted | 13 to 25 | 43 to 63 |
| Mean of a flip that was persisted | 17 to 23 | 29 to 49 |

The last four are worse. A segment does not start where a tile does, so each tile is several branches of its tree,
each with a call from Python, where a plain sum is one compiled nest. Between machines the move would cost far
more than that, but a persisted array pays and gains nothing. Lowering segments into the nest would close the gap.
Adding short runs of booleans as bytes, afterwards, took the `nanmean` from 75 to 71, which is within the noise.

**Larger tiles** then closed most of that gap, since the calls are per tile and a tile changes no bit. These are the workers' processor
milliseconds for the same 320 MB, in two rounds on a busy machine. Eight was chosen. Files and limits under 256 MiB keep the usual tiles.

| Tiles | Usual | x4 | **x8** | x16 | Before segments, run once |
|---|---|---|---|---|---|
| Annual means of a persisted reshape | 108, 100 | 55, 49 | 39, 38 | 32, 27 | 25 |
| Mean of a persisted roll | 88, 84 | 34, 40 | 31, 34 | 31, 31 | 25 |
| Annual means | 50, 58 | 34, 33 | 31, 31 | 29, 29 | 39 |
| Annual `nanmean` | 167, 189 | 99, 86 | 75, 68 | 70, 71 | 50 |
| Annual `std` | 255, 212 | 116, 129 | 94, 99 | 104, 124 | 70 |

## Wrong turns

- The first draft left each source's last reduction to the engine, which priced an all-to-all of two rows below
  a partial of one. The partials of all sources can be added before they are sent, so the rule now asks for them.
- The pass first knew a chain of totals by its origin alone. A roll of a roll by the same shift has an equal origin,
  so it now counts the steps too. This was found by reading.
- Segments went first, and the unmoved axes after. The compiled reduction is quicker, so those now go first.
- A first entry for the random programs made such arrays, and left other entries to reduce them. In 193
  programs, none did.

## Left as it was

These still move the array: a flip with a slice in one key, a transpose that is not undone, a product such as
xarray's weighted mean, a sort by coordinate, the padding of `coarsen(boundary="pad")`, and a reduction of the
outer dimension alone, as in `x.reshape(years, days, ...).mean(0)`.
