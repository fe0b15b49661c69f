# A cancel left a context manager's lock held

Kind: hang. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed

A library's `__exit__` flushed for some seconds, and then released a lock. After a cancel during the flush, the next function on that worker blocked. An `__enter__` that took a lock and then waited did the same.

## Cause

[A fix for a slow Ctrl-C](cancel-waits-for-enter-or-import.md) raised in either method after 2 s. In a function that either had called, the worker had always raised at once.

## Fix

Nothing is raised anywhere beneath an `__enter__` or an `__exit__`.

## Cost

A function that stays there for 10 s after a cancel has its workers replaced, even if it is only waiting for its lock.

## Tests

`tests/driver/recovery/cases_repeats_and_locks.py`: `cancel_lets_a_slow_exit_release_its_lock`, `cancel_lets_an_exit_finish_what_it_calls`, `cancel_lets_a_slow_enter_finish`, `cancel_lets_an_enter_finish_what_it_calls`.
