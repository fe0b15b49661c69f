# Small collectives: together, by a wider tree, and along the axes

**Problem.** `benchmarks/rounds.py` runs the workers' own code for every rank of a dry run, and notes the
messages. A cycle of the main job at 3 TB on 16x32 had 81 dependent rounds, 60 of them in eight all-reduces.
In `cumulative_sum`, 50 ranks each talked to all 511 others, on a network that can hold up a first packet for
seconds. And an all-to-all of 8 MB took 0.2 s on 128 workers and 13 s on 256.

Our first guess for the 13 s was the making of 32,000 links. It was wrong: the third run took as long as the
first. Above 170 peers the buffers have no floor, so pieces of 128 bytes were cut into slices and phases.

## What was built

None of it changes a plan or a bit. It is one late pass, `passes/bundling.py`, which wraps steps in a `Bundle`.

- **Together.** A small collective is put off, with the small steps that follow from it, until a large step
  needs one. All that are ready then run in lockstep, and a peer's messages go as one. Each is a generator of
  rounds, so any monoids, dtypes and axes mix. Faults and the origins of audits stay with each result.
- **A wider tree.** The order of folding has a fan-in of 8. One rank can take 64 terms and fold them with the same
  brackets, so a mesh axis takes one level. That is done on axes [of up to 64](readings/halos-and-bundles.md), while the terms fit in 1 MiB. Beyond that the root's link
  would cost more than the rounds do, by estimate: 20 ms against 5 for the Gram matrix at 64x64.
- **Forwarding.** All that one rank has for another is a parcel, and it crosses one axis at a time. A long axis is
  cut by its divisors. The sizes are products of small tables, so nobody sends them, empty messages are left out,
  and the driver counts the bytes of every hop by `einsum`, in 30 ms at 64x64.
- **A scan's totals** go to one rank, if they take under 2 MiB. Forwarding makes a tree of that, on the links that
  the reductions have already.

## What each gains by itself

One cycle at 16x32, counted. The halos were by then hidden or kept, which took the 81 to 74.

| | Rounds | Messages | Most peers | Links |
|---|---|---|---|---|
| None | 74 | 172,652 | 511 | 40,664 |
| Together | 26 | 169,513 | 511 | 40,664 |
| The wider tree | 44 | 172,652 | 511 | 40,664 |
| Forwarding | 76 | 147,877 | 81 | 19,995 |
| Forwarding, and the totals on one rank | 76 | 122,624 | 81 | 19,995 |
| **All** | **21** | 124,409 | **81** | 19,995 |

Other changes to plans have since made that 20. Seven of the 21 are slices of the spectrum's reduce-scatter, which its bytes need.
Two all-reduces of four rounds
and two halos are the floor for such a tree, which is 10. At 64x64, three ranks that were sampled had 128 to 130 peers.

These were timed on four cores of a busy computer, so the figures that are compared took turns where there are several.

| Seconds | Without | With |
|---|---|---|
| All-to-all of 8 MB on 8x16, first and later | 0.66; 0.17, 0.19 | 0.52; 0.12, 0.11 |
| The same on 16x16 | 12.6; 13.4, 14.2 | 1.7; 0.38, 0.33 |
| Its open files on a worker | 281 | 56 |
| Shards of 1 MiB on 16x16 | 6.6; 4.1 | 1.6; 0.47, 0.51 |
| The small main job's first `run` on 4x8 | 3.61, 3.45, 3.35 | 2.90, 2.84, 2.80 |
| Its second | 2.29, 2.41, 2.25 | 2.27, 1.99, 1.63 |
| Its first on 16x32, in the workers' processor seconds | 165, 181 | 141, 159 |

Forwarding sends about twice the bytes, and they are counted. So a shard of 1 MiB on 512 workers no longer
receives only what it lacks, as a test used to require. That test now starts at 2.25 MiB.

## Exchanges of several rounds

An exchange goes at once if no rank holds over 2 MiB of it, which keeps to the floor of the memory bound. A larger
one must release its source, so it keeps the usual rounds and only its transfers are forwarded. The sizes then
differ from round to round, and are sent ahead of each hop but the last.

With shards of 4.3 MiB on 16x16, that took 4.9 and 6.4 s, and direct links took 4.2 and 4.7. The time goes on each
piece and each page, and not on messages. It gains only links, 30 for 255, so it is used above 512 peers, for pieces
up to 64 KiB. **It has not run at that size.** Half as many phases, with larger buffers, took 4.4 and 5.5 s, which is
within the noise. That is in commit `9ade2544`, and was taken out.

## Weighed, and not built

- **Forwarding as a plan,** through a layout between. After one hop a rank holds every 64th stretch of a dimension,
  which no layout can say if the cuts are uneven. Three plain exchanges would do, but hold 1.5 shards beside a source that is kept.
- **Sizes in headers, always.** That is simpler, but every rank would hear from its whole row to gather 400 bytes on one.
- **One buffer for all-reduces of one monoid and dtype.** It would leave out the reduce-scatters, gathers and scans.
- **Letting the spectrum's partial pass its second product,** to move 0.4 MB and not 6.8. `(a + b) * inf` is not
  `a * inf + b * inf`, so the table of partials rightly forbids it.
- **Letting the final sort choose the store's cuts.** It would spare the save 102 MB a rank, about a second. But the sorted
  array would then lie unlike every other of its placements, and `sort(x) - cumsum(x)` would pay that move instead. The sort's
  32 rounds bound its buffers, and carry 3.5 MB each.

## What is left of a cycle on one computer

At 4x8 a worker spends about 11 ms a cycle on other things than large arithmetic, and the driver 7 while they wait. The first
two cycles add about 0.17 s on the driver and 0.1 s on each worker. That is 0.5 s of the medium job's `run`. Both profiles are
flat: 40 microseconds for a call and 20 for an instruction, of which no part is a fifth. We did not reduce them.
Replying to `float(spread)` before its batch ends would hide the driver's 0.09 s, but the end of a batch is also when
cancelling, audits and recovery take the workers to be idle.

So 512 workers on one computer spend 100 to 160 processor seconds on a job whose arithmetic takes about one. **It takes nine to
fifteen times as long as on 32 at the small size, and the target of twice is missed.** The medium size was not timed there.
