# A file that another program reads, or that C code reads only once

Kind: wrong. State: partly fixed.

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

One of the two failing cases kept the file's bytes in `sys`. That one, `file_that_is_read_once_in_c_and_kept_in_a_listed_package_has_one_version`, stayed open at first.
I first counted it with [the insides of a listed package](insides-of-a-listed-package.md), since two applications of the function would differ in the same way. A second model disagreed, rightly: there the script makes a change that workers lack,
and here two workers mix a file's versions. It has been seen only with `audit=0`. The default audit refused it in one run, but takes only a sample. Forking before the first block would show it, but would compile and import everything twice.

## What a package keeps

The trace now counts the copy's reads, and names the file behind each, which also shows a file that a package holds open. If the count is not the block's own, something was read only once.
The worker puts that block aside in a temporary file. If the read turns out to be a later one that adds cells, the driver has the worker trace it in a new process, which has kept nothing.
No version was noted for such a file, so it must be older than the end of the first read, by its `ctime`. That trusts a file server's clock to be no later than ours. `resume=` asks for the same names.

A second model, reading this, swapped the file's folder, and then a link to it. So the times of those count too. It also deleted the file, and had the function do without: that is among what is left.

The refusal lasts, since at another try that worker would have kept the file and would read nothing.

| Option | Why not |
|---|---|
| Fork before every block | Milliseconds for each block of every function |
| Keep one copy from before the first block | It holds on to every page that the worker then changes |
| Refuse whenever the counts differ | Imports, Numba, time zones and even `malloc` read something once |
| Have the kernel hold every open of the worker itself | It cannot be undone, slows all of Skerry's own files, and fails them all if the watcher dies |

The price is that a worker which first imports or compiles in a later read does so twice. That read took 3.0 to 3.4 s with Numba or SciPy, where the first read took 1.0 to 2.3, and 6.4 against 3.1 with xarray.
Reads after it took 0.07 to 0.25 s. None of ten such functions was refused.

## What is left

A block is traced only if it calls `read`. One that only asks for a file's size, or maps it in C, gives the kernel's counters nothing. With `audit=0`, row 1,777 came from the new size; the default audit refused that, but takes only a sample.
To close it, every block of every partial read would have to be traced, which doubles the function's time, or each read would have to compute all the earlier ones again.
`file_that_is_looked_at_but_never_read_has_one_version` is expected to fail.

## Tests

`file_that_another_program_reads_has_one_version` and `file_that_is_read_once_in_c_and_kept_by_the_function_has_one_version`, in `tests/api/cases_shipping.py`, and `tests/api/test_opened_files.py`.
