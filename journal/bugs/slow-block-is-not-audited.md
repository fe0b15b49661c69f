# A slow function that lacks its `setup=` is wrong in silence

Kind: wrong. State: open.

Found by a model, as it read [the loosened tests](../loosened-tests.md).

## How it showed

The script doubles a gain in a module of `imports=`, and gives no `setup=`. A quick function that uses it is refused. One whose only block takes 21 s gives 4 for 8.

## Cause

The default audit leaves out a block that took over 20 s and over 1% of the function's time, since [repeating it once kept a job from ending](audit-doubles-a-slow-block.md).

## Fix

None has been tried. To audit such blocks again, passed audits would have to be remembered across replays, or that hang would come back. To refuse them would stop slow functions that are right.

## Still failing

`slow_function_that_lacks_its_setup_is_right_or_refused`, in `tests/shipping/cases_slow_blocks.py`.
