# A cleanup that catches its own error during a cancellation can keep a fallback

Kind: wrong. State: a limit, and not a bug of ours.

Found by a model tester who wrote none of the library.

## How it shows, and why

With `audit=0`, a function of a declared module was cancelled. Its `finally` met an error for that reason, caught it, and cached a fallback, so the next read gave 0 for 4.
The cancellation itself still escapes, so `look_for_swallowed` in worker/interrupts.py sees nothing.

## What has been tried

As it raised a cancellation, the worker traced the frames of declared modules that it cut short. It refused further functions if one stored or called anything while it handled an error that had taken the cancellation's place.
That passed the case, and let `except: pass` and `suppress` through. It was undone, as it guessed from the names of opcodes what a cleanup keeps. A clause that only logs would have been refused, and a `finally` that keeps a fallback with no error still gave 0 for 4.

Two ways that need no guess were weighed. To refuse after any cleanup would stop most declared modules after a Ctrl-C. To replace the workers each time cannot be done while they hold an array's only copy.

## Tests

`tests/shipping/cases_exits_and_imports.py`: `worker_refuses_after_a_cleanup_has_caught_its_own_error`.

## Why it is a limit

The same function in plain Python, with no mesh, keeps its fallback after Ctrl-C, and gives 0 for 4. A model that had not written that script ran it and agreed.
The case has become `audit_refuses_a_fallback_that_a_cancelled_cleanup_has_kept`, which shows that the default audit notices.
