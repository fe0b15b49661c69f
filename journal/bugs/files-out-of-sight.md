# A file that another program reads, or that C code reads only once

Kind: wrong. State: open.

Found by a tester, in [the reading of opened files](../readings/files-mounts-and-pilots.md).

## How it shows

Row 777 of an unstored result is read, the function's file is changed, and row 1,777 comes from the new file. It takes a file that no audited block depends on, and one of these:

- The function starts a program, which reads the file.
- The function reads it in C at its first call only, and keeps what it read. Two workers can then keep two versions.
- The script's machine cannot see the file, as on a worker's own disk. This one is from the code, and was not run.

## Cause

The copy that traces a block may start no program, or it could change files by it. It is forked after the block, so it finds what the block has cached and opens nothing.
Versions are taken by the driver.

## Options

Forking before each block would show the second, at the cost of a fork for every block of every function. `persist()` on the result makes all three right.

Refusing every second read of a function that starts a program would close the first, but also refuse the usual look at one row before a write.

A way that needs no file's name has not been built: have the audit repeat, at each read, the earlier blocks whose reads Python did not explain. If they all give what they gave,
the array is what the present files would give, whoever opens them. It would cover servers too. Its cost grows with the number of reads.

## Tests

`file_that_another_program_reads_has_one_version` and `file_that_is_read_once_in_c_has_one_version`, in `tests/api/cases_shipping.py`.
