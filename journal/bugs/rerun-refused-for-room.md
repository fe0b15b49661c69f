# A job that had fitted was refused in every rerun

Kind: promise. State: fixed.

Found by [a fresh test of resuming](../readings/resuming-successors-and-chunks.md).

A loop under `resume=` added a new NumPy array in each turn, with `spill=False`. The first run fitted easily. Each later one raised `PlanError` before it reached the checkpoint.
So did a loop that applied a function and wrote the result in each turn. With spill, such loops went to disk, where their first runs had not.

## Cause

A call that is put off is pending, and so holds its operands. Each turn's upload or written state thus stayed on the workers, for a sum that would never be computed.

## Fix

Before a batch is refused, values that only such calls hold are made pending again. If one is needed after all, it comes from its copy or its lineage, as after a cancellation.

They are not dropped sooner, so they may still spill. A script that writes every tenth turn's diagnostics would otherwise compute all earlier turns again each time.

## Test

`tests/driver/recovery/test_resuming.py::test_calls_that_were_put_off_never_cost_a_rerun_its_room`
