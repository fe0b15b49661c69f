# No mesh started on conda-forge's Python

Kind: crash. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed

`AttributeError: module 'os' has no attribute 'memfd_create'`.

## Cause

That Python is built against glibc 2.17, so it also lacks `RWF_NOWAIT`, `pidfd_open` and `pidfd_send_signal`. A comparison of the two builds' system modules showed no other name that we use.

## Fix

`system/syscalls.py` makes those calls by number, on every build, and the linter forbids the standard library's names. Only the numbers for x86-64 have been run.

## Tests

`a_mesh_starts_on_the_python_of_conda_forge`, which also passed on conda-forge's real 3.14, and `tests/test_syscalls.py`.
