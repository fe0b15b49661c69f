# `persist()` runs a chunked function more than once if its result spills

Kind: promise. State: fixed.

Found by a tester of the core.

## How it showed

Under a limit of 40 MiB, a function was called 116 times for 96 chunks. One with its own unseeded generator was refused, with the advice to call `persist()`, which the script had done. 212931b refuses it too.

## Cause

By the tester's reading, what is persisted is the result after its blocks are joined again. The function's own value is too large to keep, so it is streamed, and checked wherever it is run twice.

## Fix

The further calls were the check's own, which ran some blocks twice. [Checksums](../checksums-of-functions.md) replaced it, and refuse only if a chunk really is computed twice,
as in [bug-function-called-for-every-tile.md](function-called-for-every-tile.md).

At first none was tried: it is a change to the planner, and it was found too late to test one well. No wrong value is given. `apply_gufunc` of an array with no chunks is not affected.

## Cost

None.

## Tests

In `tests/api/adapters/cases_adapters.py`: `a_random_chunked_function_can_be_persisted_though_its_result_spills`.
