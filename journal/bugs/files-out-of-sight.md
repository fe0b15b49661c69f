# A file that another program reads, or that C code reads only once

Kind: wrong. State: fixed.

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

On a closer look it would not have closed the second: a process that has kept the old file repeats its old answer.

## The fix

A trace now counts only if it is *whole*: the copy gave the same result, in time, and asked for no program or server. It runs a freshly unpickled function, which has kept nothing.
Anything else, and any file that the driver cannot see, is unversioned. Once a read has depended on such a thing, a later one that reads anything is allowed only if it adds no cell,
or computes all the earlier cells again. Otherwise it raises, and names `persist()`.

The price: a function that runs another program, or writes to a database, can no longer be read in pieces unless it is stored. Two tests that did so now expect the refusal, and then follow its advice.
Computing the whole result unasked at the second read would refuse nothing, but could turn a look at one row into hours.
In the copy, a log leads nowhere and a change of name is skipped, so that those do not end the trace.

One of the two failing cases kept the file's bytes in `sys`. That one, `file_that_is_read_once_in_c_and_kept_in_a_listed_package_has_one_version`, is still expected to fail.
I first counted it with [the insides of a listed package](insides-of-a-listed-package.md), since two applications of the function would differ in the same way. A second model disagreed, rightly: there the script makes a change that workers lack,
and here two workers mix a file's versions. It has been seen only with `audit=0`. The default audit refused it in one run, but takes only a sample. Forking before the first block would show it, but would compile and import everything twice.

I also measured a cheaper sign: a block that makes more `read` calls than its repeat has read something once, and could count as unversioned. But ordinary calls look just the same.
pyproj's first transform made 115 reads and its second none, and Arrow's first use of a time zone 3 and then none, with no file opened in Python. So it would refuse them, and was dropped.

## Tests

`file_that_another_program_reads_has_one_version` and `file_that_is_read_once_in_c_and_kept_by_the_function_has_one_version`, in `tests/shipping/cases_changing_inputs.py`, and `tests/api/test_opened_files.py`.

## The end

All of the above has been deleted. [The kernel now reports each use of a file](../files-of-functions.md), so it does not matter which program opens it, or how seldom. The case that was expected to fail now passes.
