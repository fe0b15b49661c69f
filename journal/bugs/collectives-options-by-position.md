# A collective's documented options could not be given by position

Kind: promise. State: fixed.

Found by a model tester. It was in 444eece too.

## How it showed, and why

`comm.all_reduce(a, 0, "max")`, which docs/local-map.md allows, raised `TypeError` and failed the mesh. The options of all four collectives were keywords only.

## Fix

They take them either way.

## Tests

`test_collectives_take_their_options_by_position` in `tests/api/test_local_map.py`.
