# A worker that lacked the script's folder went without a file

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

A function applied a day's correction if there was a file for it. A worker that lacks the script's folder goes to `/proc`, where it found none, and gave the uncorrected value.

## The fix

By default the test for that file is a touch, and is refused. With `pure=False`, each block first asks whether its worker has the folder, and raises if not. That costs one system call.
[A folder of the same name with other files is still missed](worker-has-another-folder-of-that-name.md).

## Tests

`function_does_not_go_without_a_file_that_only_the_scripts_machine_has`, in `tests/shipping/cases_outside.py`.
