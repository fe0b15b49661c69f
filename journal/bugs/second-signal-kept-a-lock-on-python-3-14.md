# On Python 3.14, a second signal could still leave a lock held

Kind: hang. State: fixed.

Found by rerunning [the tests that failed with no pins](../with-no-pins.md).

## How it showed

In `signals_during_opens_saves_writes_and_waits_lose_nothing`, a handler raised as `Session.wait` took its lock. The next save waited for that lock for ever.

## Cause

[The first fix](ctrl-c-kept-a-lock-on-python-3-14.md) looked only at the frame that a handler is given. That is another frame if a profiler is running there, as in that case,
or the handler of an earlier signal. The signal that we send again after 10 ms can itself be such a second one, on a busy machine.

## Fix

`_has_just_entered` looks at every frame, but for those that are in a call to an `__enter__` written in Python. It stops where one of our wrappers has handed a signal on to another.
Otherwise the inner one would put off the thirtieth try, which the outer had let through, and a wait for a lock could never be ended.

## Cost

None before Python 3.14. There, a signal within an `__enter__` that has another name, as a `Semaphore`'s has, waits up to 0.3 s.

## Tests

In `tests/chaos/test_ctrl_c.py`, which `make newest` runs. `test_a_second_ctrl_c_within_the_firsts_handler_leaves_no_lock_held` fails on 3.14 without the fix.
`test_ctrl_c_ends_a_wait_for_a_lock_that_is_never_freed` now also runs with two wrappers.
