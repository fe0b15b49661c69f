# Cancelling: agree on the last collective, and keep what every rank has

**Problem.** Ctrl-C ended the wait and not the work. After an interrupted cell the next small read
waited 41 s, and after a function that never ends every read hung for good. The driver counts a value
as stored when its batch leaves, ranks are at different instructions, and a stage may have written half
its result over its operand.

## Options

Only the last was built, so the others have no figures.

| Option | Why not |
|---|---|
| Always end the workers, and replay | Finished arrays would be computed again, or lost if their lineage is |
| Let each rank stop where it is, and make the links again | A peer may be reading a buffer directly, and MPI's requests cannot be taken back |
| Run the rest of the stream on blanks, as after a fault | Every queued transposition would still be paid for |
| Have all ranks run up to the furthest instruction | The hindmost rank is the one in the endless function |
| **Agree only on the last collective; skip all else** | Chosen |

## How it works

1. `Cancel` goes down the control tree. Agents write it on their workers' boards, so it overtakes the
   queued batches. Each answers with the last collective that one of its workers has entered, and the
   driver sends the greatest back down.
2. A worker leaves any step that is `alone`: at a tile, a chunk, or on a signal if it is in a kernel or a
   user's function. It goes through the agreed collectives with blanks, and skips the rest. It sends no
   blank until step 1 is over, so whoever gets one has been cancelled too, and cannot write it to a file.
   A `local_map` asks at its roll call whether any rank has blanks.
3. Each rank replies with the names that it holds and made before it abandoned anything. An operand is
   dropped before the instruction that may write over it begins, so a half-written buffer has no name.
4. **A value is stored if every rank has its name, and is otherwise pending again.** That is the only
   rule, and the driver need not know where each rank stopped. Replaced workers are the case with no names.
   Pending values that lead back to a save, a checkpoint or an `asarray` fetch it when they are needed.

If the workers fail meanwhile, or have not answered in 10 s, they are replaced. A mistake in steps 1
and 2 therefore shows as a replacement, and the tests assert that there is none.

The lineage is kept whatever `on_failure` is, so that setting makes no difference here.

## Measured

One computer of 32 cores, with a load average of 50 to 100 from other work, so the times are noisy.
Nothing was measured on real machines, or under Ray or Slurm. Seconds from Ctrl-C to the answer of a small read:

    python benchmarks/cluster/cancelling.py --size medium --mesh 2x4

| 2.1 GB, 8 workers | Undisturbed | Median | Longest | Trials |
|---|---|---|---|---|
| The main job | 18.7 | 0.11 | 0.24 | 5 |
| Two products of 6000 x 6000 | 9.9 | 0.20 | 0.46 | 5 |
| Sorting all of it | 3.4 | 0.74 | **2.03** | 5 |
| FFT | 6.8 | 0.05 | 0.37 | 4 |

No worker was replaced, and each result had the undisturbed run's checksum when it was computed afterwards.

- In a real Jupyter kernel, 100 interrupts at random moments: median 0.24 s, longest 0.38 s, with every
  array compared with NumPy's (`pytest --thorough -s tests/chaos/test_jupyter.py`).
- A function that never ends, one trial each: 0.06 s for a loop in Python, 10.4 s for one in C, and 10.5 s
  within `local_map`. The last two replace the workers.
- 845 cancellations within twelve operations, most of them with movement that depends on the data, such
  as `unique`, masks and scatters: no wrong answer and no replacement. We had expected blanks to upset some.

## What failed, and what is left

- After a cancelled save, workers kept a shard. The draft was cleared away under them, and the error's
  traceback held the shard in a cycle. They now collect garbage as a cancellation ends.
- **The 2 s is missed** when one collective or one NumPy call takes longer, as in the sort. Its time grows
  with the shard. Beyond 10 s the workers are replaced, though they would have ended.
- Work is lost back to the last value that every rank still holds. In `x = step(x)` that may be the start.
- An `asarray` too large for the lineage, on a mesh with no store, is lost if its last use had begun.
  Before, Ctrl-C could not lose it. Letting such a stage end first would mostly avoid that.
