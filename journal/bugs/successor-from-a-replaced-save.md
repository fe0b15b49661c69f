# A successor could not begin from a save that had been replaced

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

In a loop that saved over one name, a lost machine made everyone restart. Under `resume=` it always did.

## Cause

An epoch held no pin on the versions that it read. The checkpoints of `resume=` were not known as places to read from.

## Fix

An epoch pins what it reads. A save that replaces such a version begins the next epoch at once. If none can begin, the logs are dropped at the third replaced version of a name.

## Cost

Under "recover", an epoch for each such save, and room for up to two old versions. Not timed.

## Tests

- `successor_fails_when_its_save_was_replaced`
- `successor_fails_once_its_save_has_been_replaced`
- `the_checkpoints_of_resume_leave_a_job_with_no_successors`
