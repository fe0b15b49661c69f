# A cleanup that catches its own error during a cancellation can keep a fallback

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

With `audit=0`, a function of a declared module was cancelled. Its `finally` met an error for that reason, caught it, and cached a fallback, so the next read gave 0 for 4.
The cancellation itself still escapes, so `look_for_swallowed` in worker/interrupts.py sees nothing.

## What has been tried

As it raised a cancellation, the worker traced the frames of declared modules that it cut short. It refused further functions if one stored or called anything while it handled an error that had taken the cancellation's place.
That passed the case, and let `except: pass` and `suppress` through. It was undone, as it guessed from the names of opcodes what a cleanup keeps. A clause that only logs would have been refused, and a `finally` that keeps a fallback with no error still gave 0 for 4.

Two ways that need no guess were weighed. To refuse after any cleanup would stop most declared modules after a Ctrl-C. To replace the workers each time cannot be done while they hold an array's only copy.

For a while it was called a limit, as plain Python keeps such a fallback too, and its case was rewritten to show only that the audit can notice.

## The fix

As it raises a cancellation, the worker digests the globals of each declared module of the user's that has a handler on the way out. If one differs once the cancellation has ended, the worker refuses further functions, and says to get new workers.
So it looks at what a cleanup has done, and guesses nothing from its code. A cleanup that only logs or frees a lock passes. One that changes a counter of the module's is refused, though that may be harmless.

It costs two digests of such a module at each Ctrl-C, and nothing otherwise. An installed package's state, and state in C, are not compared.

## Tests

`tests/shipping/cases_exits_and_imports.py`: `worker_refuses_after_a_cleanup_has_caught_its_own_error`.
