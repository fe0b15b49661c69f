# A function that worked in place was applied twice to half of a block

Kind: wrong. State: fixed.

Found by a model tester, in the fix of [static variables](static-variable-joined-the-chunks.md). No release had it.

## How it showed, and why

A function under `map_blocks` did `block["sst"] -= 273` and added a scalar. The first five days were -253, and the others 20.
Its trial on half of the first block got a view of that block, since a Dataset's `copy` is shallow, unlike a DataArray's.

## The fix

The copy is deep. The trial has since given way to one on [two blocks joined](../shown-blocks.md), whose copies are deep too. It was not timed.

## Test

`test_a_function_that_works_in_place_is_applied_once`.
