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

**Still weak.** A total over turns still holds every turn's array if the turns do not depend on each other, or if each is a
product that moves its operand in panels: 32 shards for 30 turns, as at b86cd0c. Two buffers that are assigned to in turn take
5.5 shards where they took 4.1. A stencil written with `pad` takes 2 shards, and one written with `diff` and `prepend` takes 3, as at
b86cd0c: their results are cut one row away from their operands. More room can still make a program fail, in two ways that we know. Which values are roots depends on the limit, and of 92
sweeps of it, two (with chunks of 32 MB) were refused at 128 MiB though they ran at 96. With `spill=False`, an array that was stored because there
was room cannot be given up later unless it comes straight from a file or the store, so a reader found a program that runs
under 32 and 42 MiB, but not under 34 to 40. `x = x + x.T` takes 2.06 shards, as the transpose is moved whole before the sum begins. There is no
cheaper plan for a first sight, and a plan is not reused when only sizes change.
