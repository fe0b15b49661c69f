# A loop's state waited behind every check

Kind: promise. State: fixed.

Found by a model tester, who read the change that lets live variables wait past a call's early check. No release had it.

## How it showed

Inside a `try`, each turn of a loop did `x = 0.99 * x + sk.sin(first)` and called `eigh` on a corner of `x`. Over 100 turns, a turn's time rose steadily from 15 ms to 41 ms. The answers were right.

## Cause

A variable waits if each worker can make it from live arrays. With `first` live, that was true of every `x`, by a chain that grew with each turn. Each check planned the whole chain again, and computed a corner of it.

## Fix

A variable waits only if it is within 12 steps of an array that is stored, or that will be. The main job's variables are nearer than that, and its batches in a dry run are the same as before.

## Test

`test_a_loops_state_does_not_wait_for_ever_behind_its_checks`, in `tests/driver/passes/test_checked_loops.py`. Without the fix its chain has 121 arrays after 60 turns.
