# A function's shell script took files for absent

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

A shell loop tested for each of 200 files and handled it in the background. It saw about 120. Until the watcher has received a held call, a signal makes that fail with `EINTR`, and dash gets one whenever a child ends.

## The fix

[The judging of files is deleted](../files-of-functions.md#one-bit-and-no-history), where its cost is recorded. By default the function is refused, and with `pure=False` it runs at its call, unwatched.

A filter is permanent, so a `local_map` after a lazy function would have had the same fault. The filter now holds only calls whose address lies in the worker's own copy of the C library. Another program has that elsewhere, and is never held.

## Tests

`shell_script_of_a_function_sees_every_file`, in `tests/shipping/cases_outside.py`. `shell_script_of_a_local_map_sees_every_file_after_a_lazy_function`, in `tests/shipping/cases_left_open.py`.
