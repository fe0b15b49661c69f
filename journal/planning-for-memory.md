# Planning for memory

**The problem.** Fusion merged by time alone. If the schedule then needed too much, `fitting` flipped switches and
planned again, up to 96 times. So a job fitted only if some setting happened to suit it, a tight limit took far longer to
plan than a loose one, and more room could make a batch fail.

**The options.**

- *Search better among the same switches.* No setting made `einsum` fit, so the search was not the fault.
- *Solve for the schedule,* as Checkmate does with an integer program. Batches have up to a thousand calls and must be
  planned in a fraction of a second. Not built.
- *Make the first schedule the lean one.* Working in place is also faster, since fresh pages cost system time. So there
  is little to trade, and the limit need hardly be an input. This was chosen.

Tiling now says which inputs each result could be written over, and what must be held back for that. Fusion refuses a
merge that loses such an alias, or whose scratch is more than the two stages took apart. Ordering puts the other readers
of an input before the stage that would overwrite it.

If that schedule does not fit, `fitting` goes down a fixed ladder: drop what can be loaded again; give up the largest
values that are live at the peak; compute only what was asked for; spill. It reads the live ranges to choose, so it plans
at most five times. The first and last rungs do not depend on the room, so the ladder itself cannot make more room worse.

**Figures.** Dry runs of the main job at 3 TB on 16x32, with a limit of 6.5 GiB. An ensemble's shard is 5.43 GiB. The
machine was busy, so the times are rough.

| | b86cd0c | Now |
|---|---|---|
| Variations that fit, of 13 | 2 | 13 |
| Peak, GiB | | 5.79 to 6.16 |
| Planning, s | 2.5 to 14 | 0.7 to 2.2 |

**Wrong guesses.** We let a member that was "slight" beside its stage be recomputed more freely, and dropped that again:
it was a second rule for a case that marking values for rematerialisation already covered. We also expected planning to
get cheaper everywhere. Driver time for a first call, in CPU seconds, went from 0.49 to 0.33 for a heat equation and from
0.18 to 0.05 for k-means, but from 0.37 to 0.40 for the small main job and from 0.17 to 0.34 for a tridiagonal solver.

Two cliffs showed only when we changed the job in ways that we had not planned for. With its inputs made and not loaded,
the forecast took four ensembles: `relayout` had copied the formula for each shift, to save a halo. And a heat equation
written with assignments kept a deep halo and an array for each step beyond the deepest halo, because the chain was cut at
the assigned value and not at the assignment. It now takes 1.03 shards for up to 30 steps, where b86cd0c took 2.0 to 3.1.

So we then planned ten kinds of time-stepping loop, for 5, 12 and 40 turns, and looked for any figure that grew with the
turns. Two more classes showed. A running total was one formula at the end of the batch, so it held every turn's array;
a formula that would keep three arrays waiting for a collective is now stored. And a field that is never shifted was
widened through every cut of the chain, so each stage computed it again from the start; a value that two stretches of the
chain read is now fetched. Peaks in shards for 40 turns, in dry runs on 4x8 with three fields held:

| Loop | b86cd0c | Now |
|---|---|---|
| Leapfrog; Runge-Kutta; Adams-Bashforth | 5.3; 4.4; 6.4 | 3.4; 3.3; 4.4 |
| Shallow water | 7.4 | 5.4 |
| With a running total and maximum | 44.2 | 3.4 |
| Normalised each turn, with a total | 44.2 | 4.0 |
| Two fields updated in place through slices | 44.9 | 8.1 |

[Blocks of time](blocks-of-time.md) later replaced both of those cures.

## Sums of a few terms

No reduction could be computed again, since a reader would go through all its terms for every tile. But a vertical integral or a coarser grid has
a large result and few terms, and the whole of it was spilled on its way to a file: half an archive for `coarsen(lat=2, lon=2).mean()`. Such a sum of up to
512 terms may now be computed as it is read. Doing that always was worse: two integrals over 37 levels then read a third more, to spare spilling a hundredth. So
it is done only in the schedule without spill, which wins if it has less traffic.

## Planning a loop over levels

Each root that joined a stage had the whole stage tiled again, so the time grew with the square of the levels. Roots now queue to join a stage
of over 100 steps, and try together once they would make it half as long again. Processor time to plan, in dry runs, with the same schedules:
convective adjustment over 30 levels went from 0.77 s to 0.28, and a running mean over 120 from 0.41 to 0.21. A tridiagonal solver did not gain (0.26, then 0.30), as its stages are short.

## More room must never be worse

The ladder could not make more room worse, but what it climbs did: which values are roots depends on the limit, and so does what earlier
batches stored. We swept 15 limits over random programs of files, scans, sorts and shifts, in dry runs, with and without spill.

| | Programs | Refused under a larger limit | Spilled what fits with `spill=False` |
|---|---|---|---|
| Before these three changes | 100 | 4 | 33 |
| After | 130 | 0 | 13 |

- Three of the four were a lazy operand whose buffers and its reader's were too large together. We had already patched two such cases, one
  at a time. Now the last resort is the same batch with every step on its own, whose scratch is the least there is, whatever the limit.
- The fourth gave up too little, since computing a value again kept its operands alive. That rung is now tried twice.
- Before a batch spills, it is planned without spill, and that is taken if it reads and writes less. It is done only for a short batch
  that has not been seen, or a loop would compute all its earlier turns on each.

That 0 was luck: the next 200 programs had four refusals with `spill=False`. In three, more room meant fewer and wider
[panels](panels-of-columns.md), which fitted worse. So a batch that would be refused is now planned again as if the limit were a half, and then a
quarter, of its room. We first tried a limit just below the largest stored value, which was too timid a step. And an array that was stored only because
there was room is given up before a batch is refused, if a few local steps make it again.

`python benchmarks/analyses/limit_sweep.py 0 1000` draws programs of the same kind, and plans each 30 times:

| Of 1,000 programs | |
|---|---|
| Refused under a larger limit, with spill | 0 |
| The same, with `spill=False` | 2 |
| Spilled, at some of the limits, what is accepted with `spill=False` | 98 |

**Still weak.** Both refusals are of one kind. An array computed from a file was stored since there was room, and then crowded out a later
batch. We never give such an array up, since its file may have gone by then, and a refusal is better than a loss. The four needless spills that we read
are of that kind too, or are of a value that an earlier batch had passed through, which we take for the sign of a loop. That count was 47
when we first took it, and doubled over later changes, which we did not bisect. The one new case that we read spills 11 MB in place of a third pass over 384 MB, which is
the better choice, so the count overstates the fault.

The general campaign of [random programs](random-programs.md), which also writes its results, finds more: 20 of 20,573 of those over files were refused under a
larger limit with `spill=False`. Seed 24400212 is of another kind than those above. Our guess is that a writer's slab grows with the limit, before the scheduler sees it.

## A dry run beside the real one

The random programs set a dry run's counts beside the workers', and about a sixth of those over files differed. Nearly all had one of two causes. A real
run waits for the check of an index, and so ends a batch there, where a dry run went on. And a chunk that several workers decode was counted once. With both mended,
1 of 360 differed, for a third place at which a real run waits, in `lstsq`; that is mended too.

`x = x + x.T` took 2.06 shards, since each element is needed both where it is and across the diagonal. It now has
[a step of its own](bugs/move-read-as-a-view.md).
