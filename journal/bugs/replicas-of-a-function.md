# One persisted array has a different value on each worker

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

A function that made its own generator gave a replicated result. The user read one worker's number, and later
arithmetic used four.

## Cause

Every replica ran the function, and nothing compared them.

## Fix

A plan that runs the user's code ends with a step that compares the digests of its replicas, and gives them
all the first if they differ. A result whose shards are over 64 MiB need not fit in memory, so instead it has
blocks computed twice.

That missed a function that repeats itself on each worker, but differs between them. So the driver also collects the digests of
those blocks before anyone sees a result (`worker/agreement.py`). If the same operands gave two results, the read raises, and so does
every later read of what was computed from that application. The blocks are a sample: numbers 1, 2, 4 and so on.

## Cost

A small collective for each replicated result of a user's function, which is now stored and not fused with
what follows. A large one costs one more question to the workers, for each wait on work that includes it.

## Tests

`tests/api/cases_values.py`: `copies_of_an_applied_result_are_equal`.
`tests/shipping/cases_changing_inputs.py`: `large_replicas_of_a_function_that_differs_by_worker_are_equal`.
`tests/api/test_large_replicas.py`.
