# A script that had used an object store could abort as it ended

Kind: crash. State: fixed.

Found by a test that failed under load.

## How it showed

`test_the_marks_of_a_template_go_when_its_script_ends` failed once, at a load of 90: its script died of SIGABRT, with no message.

## Cause

The marks are removed at exit. obstore's thread tells zarr's loop of the last answer, giving up the interpreter's lock as it does. If Python has begun to end by the time that it asks for that again,
the thread is unwound through Rust's frames, which aborts. Slowing that thread gave the same silent abort every time.

## Fix

The script waits at exit, for up to 5 s, until no such thread is left in Python.

## Cost

None.

## Tests

`tests/io/formats/test_leftovers.py`: `test_a_script_ends_well_though_the_client_that_removed_its_marks_is_slow_to_finish`.
