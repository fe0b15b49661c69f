# An input that a function links into a new folder can have two versions

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

Each block linked the input into a temporary folder, and read it there. The input was replaced meanwhile, and the result had both versions. Files are known by their paths, and each path was read only once.

## Fix

What a block reaches through a symbolic link that it has made is noted under its real path too, in `shipping/checks/opened_files.py`.
A model tester found that a link which was then renamed was missed: `input_behind_a_renamed_link_has_one_version`.

## What then still failed

A hard link changes the input's own version, so to note that would refuse every such function whose input has over 1 MiB. By reading, a link that another program makes, or that only C opens, is missed too.

## Tests

In `tests/shipping/cases_unreported_changes.py`: `symlinked_input_has_one_version_on_one_worker`, `symlinked_input_has_one_version_on_two_workers` and `function_may_read_and_write_through_links_of_its_own`.
This fails: `hard_linked_input_has_one_version`.
So does `function_may_update_its_cache_through_a_link_that_an_earlier_block_made`, in `tests/shipping/cases_own_links.py`. That refusal came with the fix, since a link is remembered for only one block. The fix stays, as the wrong answer was worse.

## The end

All of the above has been deleted. [The kernel now reports each use of a file](../files-of-functions.md), and each path is followed to the real file. To make a hard link counts as reading the file. Both cases that were expected to fail now pass.
