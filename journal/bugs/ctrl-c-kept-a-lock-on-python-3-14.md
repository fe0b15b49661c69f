# On Python 3.14, Ctrl-C could leave a lock held

Kind: crash. State: fixed.

Found by running the tests with no pins on conda-forge's Python 3.14.8.

## How it showed

After a Ctrl-C during a read, the workers were said not to have stopped, and their replacement raised `ValueError`.

## Cause

That Python runs signals' handlers when a lock's `__enter__` returns, before the `with` block has begun. So nothing releases the lock. In a bare loop over `with lock`, with no Skerry, 1,752 of 3,000 interrupts left it held, and none did on 3.11. Here it was the session's lock, which its listener needs.

## Fix

On such a Python, Ctrl-C's handler is wrapped during each call to Skerry, as the script's own handlers are. A signal at that point is sent again 10 ms later.

The first attempt put it off without limit. But a thread that is still waiting for the lock is at the same point, and could never have been interrupted. So the thirtieth try in a row is delivered.

## Cost

On 3.14 and later, each operation swaps a handler twice, which was not timed, and Ctrl-C takes 0.3 s to end a wait for a lock.

## Tests

In `tests/chaos/test_ctrl_c.py`, which `make newest` runs. `test_ctrl_c_at_each_point_of_a_wait_leaves_no_lock_held` fails on 3.14 without the fix. `test_ctrl_c_ends_a_wait_for_a_lock_that_is_never_freed` guards against the first attempt.
