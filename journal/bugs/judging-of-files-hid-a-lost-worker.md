# Judging a function's 10,000 files hid a lost worker

Kind: hang. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

A function read 10,000 files in the current folder, and the script wrote a log there. The folder was then listed anew for each file, which took 102 s, and nothing looked for a failure meanwhile.

## The fix

[The judging of files is deleted](../files-of-functions.md#one-bit-and-no-history), where its cost is recorded. By default the function is refused, and with `pure=False` it runs at its call, unwatched.

## Tests

`many_files_of_a_function_hide_no_lost_worker`, in `tests/shipping/cases_outside.py`.
