# Writes to a streamed array take ever longer

Kind: promise. State: open.

Found by a model tester.

## How it showed

With `spill=False`, the last hundred of 800 turns of `x += 1` take ten times as long as the first.

## Cause

Each is admitted by a plan of the whole chain.

## Fix

None was tried.

## Cost

None.

## Tests

`writes_to_a_streamed_array_take_ever_longer`.
