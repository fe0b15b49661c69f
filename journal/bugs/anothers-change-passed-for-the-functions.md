# Another's change to a cache or a mapped file passed for the function's own

Kind: wrong. State: fixed.

Found by a model, as it followed up a tester's lead.

## How it showed

The script changed a table while a function ran, and one stored result had both versions. The function had either made that table itself, as a cache, or read it by `np.memmap`, which asks to write.

## Cause

A file that any block had written was not compared again. And a file that changed while it was open for writing counted as written.

## Fix

Workers report when the function last wrote each file, and a later version makes it an input again. A file is not edited by the function if `fanotify` says that only other processes have written to it. Both are in shipping/checks/opened_files.py.

Cost: without `fanotify`, a function that touches its own cache of over 1 MiB in each block is refused. With it, that works: `function_may_touch_the_cache_that_it_has_made`. A tester saw one that hard-links its cache refused even so.

## A failed attempt

`write_bytes` in `/proc/self/io` counts the pages that a process makes dirty, through a map too. So the worker synced a file as the function opened it with `"r+"`, and took a change for another's if that count then stood still.
On a quiet ext4 the failing case passed 40 times in 40, and the shared output still worked. But the count is of every file, and only of the first write to each page:

- Beside another process's syncs, on ext4 with no journal, the answer was still wrong 21 times in 40.
- Of two jobs that filled separate parts of one mapped output, one was refused in 120 runs. Without the change, none was.
- tmpfs counts nothing, so the shared output was refused 8 times in 8.

It was undone. To count another's closing of the file, as [for one that is only read](file-rewritten-during-every-block.md), would not tell a stranger from the next worker.

## What then still failed

The kernel reports no write that is made through a map, or on another machine. To take such a change for another's would refuse every function that fills a mapped output, as `workers_may_share_a_cache_and_a_mapped_output` does.
By reading, a cache that is changed during the very call that wrote it is missed too.

## Tests

In `tests/shipping/cases_scratch.py`: `cache_that_the_function_has_once_written_has_one_version` and `file_that_is_mapped_for_writing_and_only_read_has_one_version`.
This fails: `file_that_another_edits_through_a_map_has_one_version`.

## A regression

The fix made `test_a_database_that_the_function_writes_to_may_be_shared_by_reads_of_the_same_rows` fail by chance. A file that is opened in C is watched only after the block, so the kernel could report another worker's writes and none of this one's.
With a pause of 20 ms there, it failed 34 times in 80. The kernel is no longer asked about such a file, and with that pause it passed 80 times.

## The end

All of the above has been deleted. [The kernel now reports each use of a file](../files-of-functions.md), and a change that it has not reported is another's. So a function that fills a mapped output is refused, and `workers_may_share_a_cache_and_an_output` shows what to write instead. The case that was expected to fail now passes.
