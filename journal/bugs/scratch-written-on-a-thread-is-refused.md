# A function that writes its scratch file on a thread is refused

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

A function whose own thread wrote a NetCDF scratch file was told that the file had changed. 444eece ran it, so this is a regression.
`may_have_made` in shipping/checks/opened_files.py counted only the bytes that the block's own thread wrote.

## Fix

To count the whole process's bytes would count the worker's own writes too, and so let [a rewritten input pass for scratch](file-rewritten-during-every-block.md).
I tried that for the first version alone, and took it out for the same reason. Now such a file is scratch only if `fanotify` says that this process has written it again, and made each later version. Where the kernel lacks that, or each of several reads writes it only once, the function is still refused.

My first forms began to watch only after a block, and so allowed it one version. But one call can be of many small chunks, so they still refused it. The watch now begins at the first opening.

A model tester found that the next form took a mere `touch` for such a rewriting, and so mixed two versions. Only a write counts now, and another process's overrules it. See `input_that_the_function_only_touches_has_one_version`. Events are known by a file's own name, so a thread's scratch is also refused if the function has such files in two folders.

## Tests

`function_may_write_its_scratch_file_on_a_thread`, in `tests/shipping/cases_scratch.py`.

## What then still failed

`thread_may_write_scratch_in_two_folders`. The kernel's events are matched by a file's name alone, and a namesake in another folder gave a wrong answer, so only one folder is trusted.

## The end

All of the above has been deleted. [The kernel now reports each use of a file](../files-of-functions.md), by any thread, with its whole path. The case that was expected to fail now passes.
