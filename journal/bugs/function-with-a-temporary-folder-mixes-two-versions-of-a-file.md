# Function with a temporary folder mixes two versions of a file

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P8, P145. A function copies its input, under the same name, into a TemporaryDirectory.

Cause: `_names_in` ignores `dir_fd`, so rmtree's `unlink("table.npy", dir_fd=)` counts as a
write to ./table.npy, which is then no input. `os.remove` was not watched before the fix.

## The fix

A name that is removed, renamed or made is now resolved against the call's `dir_fd`.

## Tests

`tests/shipping/cases_side_effects.py`: `function_with_a_temporary_folder_mixes_two_versions_of_a_file`.
