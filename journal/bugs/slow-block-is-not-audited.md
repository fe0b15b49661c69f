# A slow function that lacks its `setup=` is wrong in silence

Kind: wrong. State: fixed.

Found by a model, as it read [the loosened tests](../loosened-tests.md).

## How it showed

The script doubles a gain in a module of `imports=`, and gives no `setup=`. A quick function that uses it is refused. One whose only block takes 21 s gives 4 for 8.

## Cause

The default audit leaves out a block that took over 20 s and over 1% of the function's time, since [repeating it once kept a job from ending](audit-doubles-a-slow-block.md).

## Fix

On a mesh with `imports=`, the default audit also takes the quickest of those slow blocks, and logs that it does. It does so even if quick blocks have passed, as those may all be land.
An application pays once: no later read or replay takes another after that one has passed.

At first a difference then took twenty calls to confirm, which is seven minutes in the case. So a slow function passes as soon as two of its calls differ by enough to explain the worker's result. If five agree, and over a tenth of the elements differ from the worker's, one trial of rounding is enough.

A model tester found two faults in that. Any noise at all had let a function pass. And one that raised in the script, as only the workers had run its `setup`, was refused though it had been right. It passes again.

The old hang does not come back, as an audit now counts as work when Skerry judges that the next job would get no further. The mesh then raises, and asks for more time.

To refuse such functions would stop those that are right. To audit them on every mesh would double their time for scripts that have no declared module to change.

## Cost

With `imports=`, the workers wait while the script computes one block. That doubles the time of a function that has one block for each worker, and a Slurm job must have room for it. `audit=0` spares it.
Unseeded random numbers cost two blocks, and a refusal six or more. A slow function whose whole result is one toss of a coin is refused once in 32 times. So, more often, is one whose whole result flips with another processor's rounding.

The audit is still a sample: see [changes that touch no audited block](insides-of-a-listed-package.md).

## Tests

`slow_function_that_lacks_its_setup_is_right_or_refused` and the others in `tests/shipping/cases_slow_blocks.py`, and `test_with_imports_one_slow_block_is_computed_again_and_only_once` in `tests/api/test_audit.py`.
