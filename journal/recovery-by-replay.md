# Recovery by replay

> The log of instructions has since been replaced by [the pending graph](pending-graph.md), which is its own lineage.
> One lost machine is now usually [replaced on its own](mending.md), and this is the fallback.

**The problem.** A job should end with the same bits when a machine dies, in at most 1.7 times its
undisturbed time if that happens halfway, and an undisturbed job should pay nothing for it.

## What to keep

| Option | Why not, or why |
|---|---|
| Checkpoint every so often | Every job pays two synced copies of its state, whether or not anything fails |
| Recompute only the lost shards | A lost shard needs its neighbours' earlier shards, which are freed or overwritten. After one reduction it needs everyone's |
| A graph of lineage on the driver's values | An object for each instruction, on the hot path, and kept alive by the newest value |
| **Keep the pickled batches** | Chosen. One `append` for each batch, and a snapshot of the arguments for free |

Only the last was built. Replaying all ranks costs the work done so far, so a loss at share `f` of the
job costs `1 + f` and a restart. That is 1.5 and a restart at halfway, and over 2 for a loss in the
final save. A job that minds should save as it goes. On 16 real machines, a loss
halfway through a job of 33 s cost 1.57 and 1.72 (scale.md).

The record is read backwards from the live values to find what is needed. Values are dropped at their
last use, and stored where they were stored the first time. So fusion is unchanged, and memory is no
higher than it was.

**Small results are copied as the job goes**, with `on_failure="recover"` only. This gives up a little of
"pay nothing". When the workers have caught up with the driver, live arrays of up to 4 MiB are checkpointed
to it, at most once a second, and seldom enough to take 2% of the time. The main job's seven diagnostics
took 20 to 30 ms a time on eight local workers. Rescuing them from the survivors after a failure would
cost nothing, but the lost machine has a shard or a term of most. The first version looked at the record
before sending the pending drops, and tried to copy `local_map`'s private results. That also showed that
a logged traceback could keep those alive, and so fail any later checkpoint.

## Where a failure is handled

The first idea was to retry the user's operation. That is wrong for one that has already changed
something on the driver, such as a random generator's counter. Instead a batch counts as issued once it
is in the record, and `wait` revives the mesh and returns the replies it was waiting for, so operations
know nothing of it. Saves, loads and uploads are the exception. Their earlier batches acted on disks or
carried data that the record does not have, so they start again as a whole.

## What was not obvious

- **A save is not enough to start from.** The main job keeps seven small diagnostics from each cycle.
  They are live, and each needs its cycle's ensemble, whose saved version has been replaced. So a save
  also copies small unsaved values to the driver.
- **A checkpoint cannot be a plain save.** Saving reduces a partial, and later bits depend on its terms
  and on the exact cuts. A checkpoint saves each value's shards laid end to end. Views and formulas are
  made again from what they look at, or a broadcast would be restored at full size.
- **A load cannot be replayed.** Its instructions name disks, and each rank's own. It is planned again.
- **A replay can be wrong without failing.** A changed file leaves zeros and a fault. A read would
  raise, but `recover()` should refuse, so it checks the live values at the end.

## What went wrong

- Looking over the record at a quarter of its limit, and at each 1.5-fold growth, took longer than the
  operations themselves in a loop of 400,000 `x = x + 1`: 19 looks, and 55% of the driver's processor
  time. Looking only at the limit, and copying small values first, made it 4 looks and 18%. A job of
  under 100,000 instructions is not looked over at all until it saves or fails.
- A paused machine added 3 s to recovery, as the launcher waited for it to end by itself. Stopped
  processes are now killed at once.
- On a cluster with a spare machine, the mesh once came back with two workers on one core: the queue
  let it shrink after 1 s, before its own old cores had been freed. It now waits 6 s if it could fit.
- With two of five machines lost within half a minute, the replay succeeded and the final save was
  refused for want of a quorum. That is outside the store's fault model, and is left as it is.

## Evidence

`make recovery` runs random programs with workers killed between lines, and the main job on real
`skerry node` clusters in network namespaces, with a machine or the head killed (and its disk deleted),
paused or cut off at a random moment. 24 such cluster runs, four of each kind, all ended with the
undisturbed bits.
