# A held-up save whose clock is ahead replaces a later one

Kind: lost. State: open.

Found by a model developer, by reading.

## How it showed

A save was held up before it first reached the store. Another of that name began, and returned. The first, whose clock was an hour ahead, then replaced it.

## Cause

A save whose stamp is the highest did not look at the disks' times.

## Fix

It is fixed on servers, and in a folder or a bucket that one machine uses. A save's commit says how long it had waited before and after it reserved its stamp. Each disk takes those from the time at which it heard of the save, which bounds its beginning on both sides.
A save with a higher stamp raises if the committed one may have begun after it, and the bounds prove that their clocks disagree. So savers that queue, with clocks in step, are not refused.

Two attempts failed first:

- The wait was kept in the record. Records refuse unknown fields, so no earlier release could have loaded a new save. A disk now keeps it only among its times.
- Only the earliest beginning was kept. That is early by a synced write, so a save that began just after the held one was still replaced.

It costs two more times in each entry, and no round unless the clocks disagree.

## Still failing

Two machines that use one folder or bucket share no steady clock, so the store looks just as if the other save had returned an hour earlier, and must be replaced. The file server's own dates were not tried.
By reading, the earlier save also wins anywhere if the later has not yet committed when it arrives.

## Tests

`tests/io/store/cases_held_saves.py`: `held_save_whose_clock_is_ahead_replaces_a_later_one` passes, and `held_save_whose_clock_is_ahead_replaces_another_machines_later_one_in_a_folder` fails. They stand in for the clocks and for the hold-up.
`tests/io/store/test_order.py`: `test_a_late_save_whose_clock_is_ahead_spares_a_later_one`, and the one after it.
