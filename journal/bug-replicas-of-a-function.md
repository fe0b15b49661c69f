# One persisted array has a different value on each worker

Kind: wrong. State: partly fixed.

## How it showed

A function that made its own generator gave a replicated result. The user read one worker's number, and later
arithmetic used four.

## Cause

Every replica ran the function, and nothing compared them.

## Fix

A plan that runs the user's code ends with a step that compares the digests of its replicas, and gives them
all the first if they differ. A result whose shards are over 64 MiB need not fit in memory, so instead it has
blocks computed twice.

That misses a function that repeats itself on each worker, but differs between them, as one that keeps its first draw
does. Storing such a result in order to compare it would break the memory bound, and no other fix has been tried.

## Cost

A small collective for each replicated result of a user's function, which is now stored and not fused with
what follows.

## Tests

`tests/api/cases_values.py`: `copies_of_an_applied_result_are_equal`.
`tests/api/cases_shipping.py`, as a known bug: `large_replicas_of_a_function_that_differs_by_worker_are_equal`.
