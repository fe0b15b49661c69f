# After Ctrl-C, an array that the job had held with ease could not be made again

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

A total of twelve uploads, and the state of a stencil loop, raised `PlanError` at every read after Ctrl-C had stopped a later step. For a long loop the refusal took minutes to come.

## Cause

The step had written over the array, so its whole lineage was pending. That was planned as one batch, with every upload fetched beforehand.

## Fix

A cancellation marks the values that it has undone. `driver/recovery/gaps.py` makes them again in the batches that first made them, and fetches only what each batch needs.
If one is refused, it follows the job's whole course, since other undone results may be holding earlier states. A recovery also goes by the job's batches, if there are more than eight.

## Cost

A slice of an undone array takes all of the earlier batches, though not all of the last. See [the figures](../ways-back.md).

## Tests

In `tests/driver/recovery/cases_ways_back.py`: `total_of_uploads_comes_back_after_ctrl_c`, `state_of_a_stencil_loop_comes_back_after_ctrl_c` and `state_comes_back_though_the_undone_results_of_its_turns_hold_the_earlier_states`.
