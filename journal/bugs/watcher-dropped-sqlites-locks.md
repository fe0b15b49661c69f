# Committed rows were lost from a database that a function read

Kind: lost. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

A script kept a SQLite database open with a write-ahead log, and its function read a table there. The script committed three rows and was killed, and they were gone.
To judge a second read, the script opened and closed each of the function's small files. Closing any descriptor drops all of a process's POSIX locks on that file, so a worker took itself for the last connection, and deleted the log.

## The fix

No file is opened again. [The judging of files is deleted](../files-of-functions.md#one-bit-and-no-history), where its cost is recorded. By default the function is refused, and with `pure=False` it runs at its call, unwatched.

## Tests

`committed_rows_stay_in_a_database_that_a_function_reads`, in `tests/shipping/cases_outside.py`.
