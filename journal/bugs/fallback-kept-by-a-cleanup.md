# A cleanup that catches its own error during a cancellation can keep a fallback

Kind: wrong. State: partly fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

With `audit=0`, a function of a declared module was cancelled. Its `finally` met an error for that reason, caught it, and cached a fallback, so the next read gave 0 for 4.
The cancellation itself still escapes, so `look_for_swallowed` in worker/interrupts.py sees nothing.

## Fix

As it raises a cancellation, the worker traces those frames of declared modules that it cuts short. If one stores or calls anything while it handles an error that has taken the cancellation's place, the worker refuses further functions.
To pass over that error with `pass` or `suppress`, as when a scratch file is not yet there, or to let it escape, is not refused.

## Cost

A clause that only logs such an error is refused too, until `mesh.release()`. So is an outer `finally` that does something while the error passes.

## Still failing

`worker_refuses_after_a_cleanup_has_kept_a_fallback_with_no_error`. Nothing tells that from a `finally` that clears a flag or closes a file, so to refuse it would refuse most declared modules after any Ctrl-C.
To replace the workers each time would end their Slurm job, and cannot be done while they hold an array's only copy.

Nor is a fallback seen if a helper of the cleanup catches the error, if a debugger is tracing, or if the cancellation had to wait for the end of a bare `try` or an import. Python stops tracing there.

## Tests

`worker_refuses_after_a_cleanup_has_caught_its_own_error` in `tests/shipping/cases_exits_and_imports.py`, and `tests/shipping/cases_cancelled_cleanups.py`.
