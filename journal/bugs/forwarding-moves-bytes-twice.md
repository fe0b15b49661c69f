# An all-to-all of small shards moves 1.9 times the array

Kind: promise. State: open.

Found by a model that read the history of the tests: the smallest shape in `tests/plan/test_moves.py` had been made larger.

## Cause

Small shards are [forwarded one mesh axis at a time](../machines-in-routes.md), to spare each worker hundreds of tiny messages. P62 says that a worker receives only what it lacks.

## Fix

None has been tried. The direct exchange would keep the promise, and take longer.

## Tests

`an_all_to_all_of_small_shards_moves_each_byte_once`.
