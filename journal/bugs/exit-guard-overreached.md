# The guard on exits skipped other libraries' handlers, and stopped the script's own exit

Kind: lost. State: partly fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

These came with [the guard](audit-of-a-function-that-exits-ends-the-script.md). Its handler called `_exit`, so HDF5 did not flush the script's open file. And a signal handler's `os._exit(0)` was taken for the function's, and only raised.

## Fix

The handler calls `exit` again, which changes the status and goes on with the older handlers. The script's own signal handlers run outside the guard.

## Still failing

A child that a library forks in C inherits the armed handler, so its `exit(0)` gives status 1, and the audit may refuse the function. The handler may hold no Python, and `pthread_atfork` passes no argument by which a function of libc's could disarm it.
The guard stays, since a script that passes for finished is worse than a refusal.

## Tests

`tests/shipping/cases_exits_and_imports.py`, in which `child_that_a_library_forks_in_c_ends_with_its_own_status` fails.
