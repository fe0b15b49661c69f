# A cleanup that catches its own error during a cancellation can keep a fallback

Kind: wrong. State: open.

Found by a model tester who wrote none of the library.

## How it shows, and why

With `audit=0`, a function of a declared module was cancelled. Its `finally` met an error for that reason, caught it, and cached a fallback, so the next read gave 0 for 4.
The cancellation itself still escapes, so `look_for_swallowed` in worker/interrupts.py sees nothing. There was no time to try a fix.

## Tests

`tests/shipping/cases_exits_and_imports.py`: `worker_refuses_after_a_cleanup_has_caught_its_own_error`.
