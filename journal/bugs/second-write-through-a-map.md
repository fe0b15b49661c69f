# A second write through the script's map went unnoticed

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

A script kept a table open as an `np.memmap`, filled it with 1, 2 and 3, and after each applied a function that read the file. It got 3, 3, 3 in silence, unless it called `flush()`.
The kernel moves a file's ctime only at the first write to a clean page.

## The fix

Each call first writes back the script's shared maps, so that the next write is dated. To read the list of maps took 3.2 ms, where a call took 12.
So it is read only if the script has a named file open for update, which takes 0.04 ms to tell.

A map in another process, and one on `tmpfs`, should still go unnoticed. That is from reading, and was not run.

## Tests

`test_a_second_write_through_the_scripts_map_does_not_reach_the_first_call`, in `tests/shipping/test_late_files.py`.
