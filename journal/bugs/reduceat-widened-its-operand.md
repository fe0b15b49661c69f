# `reduceat` of singles added four shards

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

It may add under one.

## Cause

All of the operand was cast to doubles, and stored.

## Fix

Few stretches go by the group-by rule, which widens a tile at a time. Many short ones still go the old way, since that rule has room for every group on each worker.

## Cost

None.

## Tests

`reduceat_of_singles_adds_four_shards`, `tests/api/functions/test_installed_numpy.py`.
