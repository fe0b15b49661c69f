# A held-up save whose clock is ahead replaces a later one

Kind: lost. State: fixed.

Found by a model developer, by reading.

## How it showed

A save was held up before it first reached the store. Another of that name began, and returned. The first, whose clock was an hour ahead, then replaced it.

## Cause

A save whose stamp is the highest does not look at the disks' times.

## Fix

No save is ordered by clocks any more: it replaces only what its mesh has seen. See [the order of saves](../order-of-saves.md). The rest of this entry tells of the fixes before that, whose code and unit tests are gone.

In a folder or a bucket that two machines use, no fix seems possible: they share no steady clock, so the store looks just as if the other save had returned an hour earlier, and must be replaced.

Servers do know that they first heard of the other save after this one began. But so they would if that one had begun earlier and been held up too, as when many savers queue, and to raise then would refuse ordinary work. To tell the two apart, `reserve` would have to say how long its save has waited, which changes the protocol.

Three attempts had the commit say so instead:

1. The wait was kept in the record. Records refuse unknown fields, so no earlier release could have loaded a new save.
2. Each disk kept only the save's earliest beginning. That is early by a synced write, so a save that began just after the held one was still replaced.
3. Each disk kept the earliest and the latest. A save with a higher stamp raised if the committed one might have begun after it, and their clocks surely disagreed. The case then passed 10 times of 10, and so did the model checker.
   But an entry grew to 624 bytes, and `test_a_record_is_small_however_many_arrays_it_has` allows under 500.

The third is now in, with one row of times for each save in place of one for each event. It does nothing for two machines that share a folder or a bucket.
Nor does it order two saves of which neither has committed when the other takes its stamp. Those overlap from then on, so neither had been confirmed.

## Cost

A save that cannot tell raises. That needs two clocks which surely disagree.

## Tests

`tests/io/store/cases_held_saves.py`: `held_save_whose_clock_is_ahead_replaces_a_later_one`. It stands in for the clock and for the hold-up.
`test_a_late_save_whose_clock_is_ahead_spares_a_later_one` and `test_a_late_save_passes_an_earlier_one_that_was_held_up_too`.

A store object at first kept one wait for each name. So a save committed without its own if another of that name had taken a place behind it, and the held save then replaced it. Each save now has its own:
`test_a_late_save_spares_a_later_one_that_had_another_waiting_behind_it`.

The case that outlasted those fixes, `held_save_whose_clock_is_ahead_replaces_another_machines`, now passes, and `tests/io/store/test_order.py` has the rule.
