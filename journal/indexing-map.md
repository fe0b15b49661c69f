# One indexing map

**The problem.** "Which box of its operands does this box need" was worked out five times, in tiling, the workers'
boxes, halos, selections and the sharing of files. Each had its own list of steps, and a rule's labels reached none of
them. We knew from two sides. A cyclic point in longitude held leftover memory, because the halo pass and the workers
disagreed about one concat. And of thirteen small variations of the main job, two were planned within 6.5 GiB a worker
at 3 TB: an `einsum` or a `pad` was on nobody's list, so it ended the stage and needed a second ensemble.

**The options.**

- *Add the missing steps to each list.* The trial fixes for the cyclic point did that. It is five edits for each
  operation, and users' rules gain nothing.
- *General affine maps, as XLA has.* They describe a reshape exactly, but simplifying them is a library of its own, and
  our uneven cuts and exchanges are tables, not formulas. Not built.
- *A few relations, one for each dimension of each operand.* `Along` is a shared label, with a margin for a window.
  `Moved` is an exchange's own table of pieces. `Regrouped` is a reshape, and `Segments` a group-by. This was chosen,
  because each already existed as data in a rule or a step, so a map is derived and not written.

The three users want different answers from the same walk. Tiling wants a formula in the tile's extents, a worker wants
exact intervals, and a rewrite wants sets of indices. So `IndexingMap.pull` takes an *arithmetic*, and each user supplies
one that knows nothing of kinds of step.

**Selections and halos became one rewrite.** A selection computes a value at fewer indices than its own, and a deep halo
at more. Both now make a *region*, which is an ordinary array whose parts lie where the original's did. No later pass
knows of it, and every sum keeps its order, so no bit changes.

**What failed.**

- To stop a later write to an index from changing an earlier assignment, we first copied the index. That broke the
  memory bound for large indices, and two tests failed on the main branch for a short while. The index is now a value
  of the graph like any other.
- Terms that were widened for a deep halo were at first allowed to be stored, which gave back the ensemble that had been saved.
- A reader who had written none of it found that a vectorised function with unseeded random numbers gave two values for
  one array, once a selection could narrow it. 1,353 random programs had not. We did not want to stop narrowing users'
  functions, since that is what makes one map of a seawater formula possible at 3 TB. So where one is narrowed or not
  kept, blocks 1, 2, 4 and so on are computed twice, and a difference raises. At first it was only the first block, and a
second reader defeated that with a mask of land. The first reader then defeated the spot check, with a function that
  fills rare gaps at random. Checking every block always would double the cost of every streamed function. But one run
  cannot disagree with itself, so every block is checked only when a function runs for the *second* time.
- Small assignments stood in a batch as placeholders with no map, so that a loop over rows is planned once. That stopped
  every selection of a resample, whose plan has such a step. Above a file they now keep their maps.

**Still weak.** Chunk labels come from each operation's declaration, and not from the map. A selection through a
reshape keeps whole runs of the merged dimensions. The passes grew from 1,628 lines of code to 2,382, though they
were meant to shrink: they now do the work of `relayout`, rematerialisation, printing and verifying as well.

**Checked by** `tests/driver/passes`, where a verifier runs after each pass, and by the rule checker, which computes pieces of
every rule's result from only the boxes that its map names.
