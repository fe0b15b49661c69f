# Writes to a streamed array take ever longer

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

With `spill=False`, the last hundred of 800 turns of `x += 1` take ten times as long as the first.

## Cause

Each is admitted by a plan of the whole chain.

## Fix

`driver/memory/writes.py`. In an unbroken run of elementwise writes, a call is planned only the first time that it is made with the same other operands.

## Cost

None. A loop that brings in a new array at each turn, or assigns to windows, is still planned whole each time.

## Tests

`writes_to_a_streamed_array_take_ever_longer`.
