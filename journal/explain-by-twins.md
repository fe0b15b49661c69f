# Explaining a function by running it on twins

**Problem.** `sk.explain(fn, *arrays)` must say what `fn` would do, with fusion, and touch nothing.
`fn` may write to its arguments, donate them, save them, or reach other arrays through a closure or
an xarray object. The hooks must not slow a tiny operation.

**Options.**

1. *Run on the real program and take it back*, as a failed operation is. Not built: batches leave
   every 512 instructions, and writes change handles and families of views that have no undo.
2. *Pass dry-run copies as the arguments.* Not enough: `lambda a: a @ w` mixes two meshes, and
   `w += 1` in a closure really runs.
3. *Swap arrays at the `@operation` boundary* (chosen). One context variable is read for each
   operation. When it is set, every array and mesh among the arguments becomes a twin on a recording
   dry-run program. A twin copies the views, unfinished formulas and unread files of its original.
   `movement_limit` and the driver's track of a trace use the same hook.

**Counting.** An operation's cost is not known when it returns, since fusion may later put a store
in front of an instruction that is already issued. So the recorder reads the outbox when it would be
sent. For the main job at 618 GiB on 16x32, bytes and peak equal a dry run's exactly, fused or not,
and on real workers the bytes of a small job equal their own count. Both are tests.

**Wrong guesses.**

- Reads first gave NaN under `past_reads`, so that nobody could take it for an answer. But the main
  job checks `isfinite` every cycle, as careful scripts do. They now give zeros. Going on is not the
  default, because a script would write those zeros over real results.
- Stores were charged only to the line that set them off, so a `reshape` seemed to double the
  memory. The line that made the formula is now charged as well.
- Losing plans often printed the same as the winner: they differed only in their cuts. Those are
  marked "recut".
- A streamed product's panels were named "halo", since both are lazy patchworks. Only reading the
  table as a user would showed it.

**The picture** is bars and not a box. A box has three dimensions and no way to show a factored
one, and 512 outlines on it are a blur. Bars grow by a row for each dimension or factor.
