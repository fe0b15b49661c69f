# A function with two results ends the mesh

Kind: crash. State: fixed.

Found by the outside check of 212931b.

## How it showed

200 calls of such a function ended every worker with a `KeyError`, and so did each attempt to recover once its
first result had been saved.

## Cause

A batch could end between a call and the picks of its results. The call then ran with no results, and the
driver asked for the digest of a slot that nothing filled.

## Fix

A call of several results is never an output by itself, and is never digested. A long program is never cut
before a pick, so that both results come from one run.

## Cost

None.

## Tests

tests/driver/recovery/cases_hangs.py: `loop_of_a_function_with_two_results_fails_the_mesh`,
`function_with_two_results_cannot_be_recovered`. tests/driver/recovery/test_kept_arrays.py:
`test_a_long_loop_runs_a_function_of_two_results_once_for_each_call`.
