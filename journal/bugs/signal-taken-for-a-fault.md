# A signal's handler ends the mesh, or Ctrl-C is lost

Kind: crash. State: fixed.

Found by the reader who wrote [this review](../readings/waiting-again.md).

## How it showed

A sweep put a signal at each moment of opening, saving, writing, waiting, recovering and closing. A handler that raised an
ordinary exception, as an alarm's does, failed the mesh with "a reply could not be read". At two moments of a write, Ctrl-C vanished.

Later, alarms at random moments showed that a handler's error mostly never reached the script if it came during `persist`, `release` or a recovery.
It passed for a failed checkpoint, a damaged copy or a machine that would not start. As a function was packed, it passed for a module that could not be read.

## Cause

Whatever is raised while a reply is decoded counts as damage. And a `Condition` that is interrupted just as it has given its lock up raises
a `RuntimeError` in the place of Ctrl-C, which a look at a parent group took for a group that it could not read.

## Fix

Signals are held back while replies are decoded, and on each side of a `Condition`'s wait.

While the main thread is in a call to Skerry, the script's own handlers are wrapped, so that their errors travel inside an `Unwinding`, which no `except Exception`
takes. The script gets the error itself. If one is raised in a finaliser, where Python would only print it, the signal is sent again, as Ctrl-C already was.

Only Python's own table of handlers is changed for this, or to hold signals back. At first the kernel's action was too, which removed a handler that a C library had put in front.

The wrapping made three bugs of its own. In a loop of small operations, one signal in five came as its handler was being swapped. If that set another handler, the change was undone,
and if it raised, its wrapper stayed, and wrappers piled up. A swap now keeps what a handler has set, and the next call takes away any wrapper that was left.
Those that hold signals back had piled up too, and one that was left could let an `Unwinding` reach the script.
And an alarm that was sent again, after the script had put the default back, ended the process. A signal is now sent again only while it has a handler.

A signal that was held back reached asyncio twice, since it was raised again. Its handler does nothing, and is now left alone.
And an alarm's error passed for a fault of the store as a new mesh first looked at that, and for a broken link as a mesh closed.

## Cost

A few system calls for each read, which was not timed. Each operation looks for handlers, in under a microsecond, and takes about 11 µs more, on a busy machine, for each that the script has set.
A handler whose error was lost in a finaliser runs a second time.

## Tests

tests/driver/recovery/cases_sweeps.py. Two cases try a sample of the moments, and those that are marked `long` try them all.
`signals_at_the_moments_that_once_did_harm` has these.
See also `error_of_a_handler_reaches_the_script` and `exit_of_a_handler_is_not_lost_in_a_finaliser`, and in cases_signals.py
`handler_that_a_c_library_has_put_in_front_of_the_scripts_stays`. The three cases after `exit_of_a_handler_is_not_lost_in_a_finaliser` are for the wrapping's own bugs, and the next is for asyncio.
