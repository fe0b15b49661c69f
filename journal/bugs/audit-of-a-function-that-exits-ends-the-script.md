# Audit of a function that exits ends the script

Kind: crash. State: partly fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

K44. P20 and P112. Rare: a library that ends its process unless it has been set up, as
Fortran does by STOP, in a script that passes `setup=` and does not call it.

Expected: the workers' result, or an error. Got: the script ends with status 0, and says
nothing.

Cause: `difference` in shipping/checks/audit.py runs the function in the script's own process.

## The fix

During an audit or a trial, `os._exit(0)` raises, and so the result is refused (system/exits.py). C's `exit`, which is what a Fortran library really calls, still ends the script, but with status 1 and a message that says what to do.

## What then still failed

A script does not outlive C's `exit`. By the time a handler runs, later libraries' destructors have, and to park the thread there would keep its locks for good.
Nothing at all runs for C's `_exit`, or for Python's if it was imported by name beforehand, so those can still give status 0 in silence. A `seccomp` filter would see them, but cannot be taken off, and every program that the script starts would inherit it.

In `tests/shipping/cases_exits.py`: `script_outlives_a_library_that_exits_in_c` and `library_that_skips_the_exit_handlers_does_not_pass_for_success`.

## A failed attempt

One attempt (2843a582) failed, and was undone before any release.

On a mesh with `setup=`, it first called each line's function in a forked copy of the script, which could change no file. If the copy ended within 2 s without returning, `audit="auto"` let the workers' result pass. A second model tester found that:

- It let a wrong answer pass, which is worse than the crash. A library that stops when it is refused a scratch file ended the copy too, so the audit was skipped in silence: 1 was returned for 10.
- The crash stayed beside any thread, even zarr's own, since a fork could then hang OpenBLAS. It also stayed in the trial for a dtype, and for a second lambda on one line.

A copy's end does not tell why it ended, so it is no ground for skipping the audit.

## Tests

In `tests/shipping/cases_functions.py`: `audit_of_a_function_that_exits_ends_the_script` and `audit_of_a_function_that_exits_ends_a_script_that_has_threads`.
`audit_checks_a_library_that_needs_a_scratch_file` passes, and failed under the attempt.

## Why the rest is a limit

A script that calls such a library without its set-up ends in the same way with no mesh. A model that had not written that script ran it and agreed.
The two cases have become `library_that_exits_needs_its_set_up_in_the_script_as_it_does_without_a_mesh`.

## Open again

A review found that the rewritten test showed only a way round the fault, which is no fix. So what it had asserted is expected to fail again, in `script_outlives_a_library_that_exits_in_c` and `library_that_skips_the_exit_handlers_does_not_pass_for_success`.
