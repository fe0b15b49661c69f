# A plan is priced by its busiest link

**The problem.** `benchmarks/analyses/cheapest.py` sets 97 plans at real size beside a known algorithm. Only 49 came within 1.25 times of it
(48 when one plan's time passes 2 s). The price read what a worker receives and never what it sends, a product kept its largest array still
whatever that cost, and a band of sizes had no good plan at all.

**What was built.** `plan/costs.py` prices every step alike: the most that one worker sends or receives, 16 KiB for each round and for
beginning, and 2 KiB for each message past 16 in a round. An eighth of the price is the mean and not the most, so that of two plans with one
busiest link the quieter wins. A rule's own plans are priced in the same way. All figures are dry runs at 16x32.

| Change | Case | Busiest link, before | After | Bound |
|---|---|---|---|---|
| Whatever may not be whole is tried in two panels | `x.T @ x`, 10,000 columns | 25.4 GiB | 0.75 | 0.75 |
| | 800 MB `@` 10,240,000 columns | 23.9 GiB | 0.75 | 0.75 |
| "Keep the largest still" only breaks ties | A field split in space `@` weights | 21.3 GiB | 1.3 | 1.37 |
| | A Tucker core | 3.56 GiB | 2.0 | 0.21 |
| `einsum` counts what a contraction would move | The same | 2.0 GiB | 0.20 | 0.21 |
| An operand that lies apart does not lead | `a * b + c` | 3.09 GiB, and spill | 1.55 | 1.55 |
| Of equal prices, even cuts win | The main job, two cycles and the sort | 412 MB | 390 | |

The last was a side effect of settling a tie in `pad(x)[...] - x`. With [the routes](machines-in-routes.md) and [the grids](product-grids.md), 71 cases passed.
Eleven kinds of product and reduction were then swept over 16 sizes, each 1.25 times the last, on 16x32, 4x8 and (96,). No step
multiplied the link by more than 2.2, where the array itself grows by 1.56.

**Planning time.** Counting visited each pair of parts in Python once a map had many segments. `overlap.tally` lays the segments end to
end and breaks them at every cut, in NumPy. That left the segments themselves, 320,000 of one index each for a product by rows at 64x64.
A product's panel now takes every nth index if there would be over 32,768 runs, which is one segment whatever the cuts.

| Seconds to plan | Before | With `tally` | And strides |
|---|---|---|---|
| Square product, 64x64 | 3.2 | 0.9 | 0.9 |
| The same from rows | 33 | 3.8 | under 0.9 |
| `gradient`, 64x64 | 34 | 0.5 | 0.5 |

The slowest of the benchmark's cases at 64x64 or on (512,) is a loop of eleven products, at 1.2 s. On (4096,) a product takes 2.4 s, and
`a.T @ b` takes 11, nearly all in `selections.push_down`, which turns each strided panel into intervals. That pass now first adds up an array's whole panels,
and looks no further if they take over half of it: 7.3 and 9.8 processor-seconds against 12.5 and 15.3, on a busy machine. Over half of the rest is in counting
the forwarding of 648 small exchanges, and most of the remainder in batches that hold under half of the panels.

**Wrong guesses.**

- A charge for every message made the main job's scan gather its totals, 1.6 MB a rank at 64x64 in place of 400 bytes. Small exchanges are
  forwarded along the mesh's axes, so messages are capped at the sum of those axes.
- A tree's true count of rounds, 8 at 16x32, would have a small sum transpose its data in place of leaving a partial. With no charge for beginning, k-means
  took its all-reduces an axis at a time. A tree is now one round.
- Making every operand that lies unusually give way cost `c.T + outer(u, v)` 6,800 times its bound, since a formula is free to make anywhere.
  A transposed array, or one with dimensions made whole, still leads. A formula that comes first, beside an array placed by hand, now draws that array to it.
- Strided panels of a dimension with factors gave a wrong product. The rule checker found it on 3x4 before it was merged. An exchange now
  asserts that its dimensions can be related.
- Charging for rounds made one gather of a small operand cheaper than two. So on 2x2 the main job's ensemble, which begins as an outer product, lay in strips to save 100 KB, and
  its forecast took two stages and a third more halo. A result was charged for its surface only past 1.25 times the best, and strips have just that. The allowance now
  holds only if nothing moves. That left 1080x1100 crosswise to a new array, to save 2 KB, so lying otherwise then costs four rounds. The job at 3 TB on 16x32 was not affected.

**Left as it is: the main job's spectrum.** `basis_y @ mean @ basis_x.mT` reduces a partial of 6.9 MB a rank between its two products. Passing the
terms through the second would reduce 0.4 MB, of the cycle's 137. But [no float is scaled](partials.md): terms of 1 and -0.5 times an infinity give NaN
where NumPy has infinity, and a first product that reads as 0 would give rounding noise in the second. Doing it only for temporaries would make bits depend on
what the program still holds. `einsum` and `multi_dot` may choose their own order.

**One plan of the main job moves more.** With 67 MB on 2x3, the spectrum's partial goes straight to whole rows and saves an all-reduce: 3% more bytes, and two rounds
fewer. On nine other pairs of mesh and size, none of bytes, link and rounds rose.
