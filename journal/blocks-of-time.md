# Cutting a loop into blocks of time

**The problem.** A chain of stencils shares one deep halo, up to 16 indices deep, and must then be cut. Each field was cut on
its own, wherever its own margin ran out. So cuts fell in the middle of a time step, and a stage read arrays from several turns
back. We knew from dry runs of 28 kinds of loop, for 3, 12 and 30 turns, and from `plankton`, which stored seven fields between
stages where it has four.

**The options.**

- *Go on patching.* There were already three cures: assignments stopped growing sooner, a value that two stretches read was
  fetched, and the assignment at a cut was stored. Each helped one loop.
- *Cut the program, not the field.* Walk back until some value cannot be widened. Move to the nearby place that the fewest bytes
  cross, and store all that crosses. This is temporal blocking. It was chosen, and the three cures went.

**Figures.** Dry runs on 4x8, with three fields held and 30 turns. "Written" is shards stored for each turn.

| Loop | Peak before, in shards | Now | Written before | Now |
|---|---|---|---|---|
| Leapfrog | 3.4 | 3.4 | 0.40 | 0.27 |
| With a running total and maximum | 3.4 | 3.4 | 1.57 | 0.40 |
| Shallow water | 5.4 | 3.4 | 0.40 | 0.40 |
| Adams-Bashforth | 4.4 | 3.5 | 0.47 | 0.40 |
| Two buffers, assigned to in turn | 5.5 | 3.2 | 0.53 | 0.54 |
| Two fields updated through slices | 10.1 | 3.3 | 1.10 | 0.80 |
| Jacobi, with a residual | **3.0** | 3.4 | 1.00 | 0.27 |
| A total over independent turns | 33.0 | 5.0 to 7.3 | 1.07 to 4.03 | **2.0 to 4.5** |

**Wrong guesses.** The first version made leapfrog worse, at 4.3 shards. Live results were never widened, so the last block ended
in one more halo and a second stage that computed the block again. The second version cut the main job's forecast in two, at a
halo of the small velocity fields; only a large value now ends a block. And assignments along the first dimension still did not
work in place, which was not the halos' fault: their tiles were 64 columns wide and a quarter of a shard long.

Totals needed three rules: a formula is stored if it would keep three temporaries waiting for a fourth, and a merge may not wait for
more than three stages, or store more than three temporaries. So up to nine turns' arrays can be alive at once, but no more.

## Planning at first sight

Planning took 1.8 s for a loop of 100 steps over four small fields, where a94d961 ran all of it in 1.1 s. These are processor
milliseconds in the passes, in dry runs on a busy machine.

| | That loop | `hydrostatic_levels` |
|---|---|---|
| Before | 1,830 | 340 |
| Tilings remembered by a stage's structure, and offsets by their values | 1,050 | 370 |
| Batches of 512 calls for shards of up to 8 MiB, which then repeat | 320 to 490 | |
| A level that was just assigned is read from its value | | 255 |
| And a long stage tries all its neighbours at once | | 80 |

Two designs lost. Letting *any* stage try all its neighbours made one stage of a tridiagonal solver, but took 255 to 350 ms to plan
it, against 100. Putting off lopsided merges until the end planned the levels in 46 ms, but left sixteen stages.

We did not build a cheaper plan for a first sight. It would make the bytes that a batch moves depend on what the driver had seen
before, and `explain` would then disagree with the run that follows it.

**Still weak.** A stencil written with `pad`, or with `diff` and `prepend`, takes one shard more than it need, since its result is cut
a row away from its operand. A loop whose shapes change is planned again on every turn.
