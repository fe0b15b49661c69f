# A save that was repeated after a lost worker replaced an unseen save

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

Another script had saved a name. This script saved it too, lost a worker during the save, recovered and repeated the line. The second save returned, and nobody had been told of the version that it replaced.

## Cause

The mesh noted the other version as seen as soon as the disks refused. It then wrote the arrays under another name, and any error in that write took the refusal's place. A load had the same mistake: it noted its version before it had returned, so one that raised gave leave too.

## Fix

The refusal carries what was unseen, and `telling_refusals` notes that only at the edge of `sk.save`. A load notes its version as its last step. See [the order of saves](../order-of-saves.md).

## Cost

None. The same note is made a little later.

## Tests

`tests/io/store/cases_leave_to_replace.py`: `save_that_is_repeated_after_a_lost_worker_spares_an_unseen_save`. In `tests/io/store/test_order.py`, `test_a_refusal_that_never_reached_the_script_gives_no_leave` and `test_a_load_that_raises_gives_no_leave`. The model checker has `test_it_catches_leave_that_is_given_before_the_script_is_told`.
