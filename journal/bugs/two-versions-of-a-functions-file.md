# One result came from two versions of a function's file

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

A table that changed while the function ran, or between two reads, gave half of the result from each version.

## Cause

Stored results were not watched, and versions were taken only after a read. Folders, Python files, files once written and Arrow's maps had none, and a large file was known by size and date. Without a trace, one file opened in Python was taken for all. A ufunc in C had no checksums.

## Fix

A worker takes the version that sources use as it opens the file. Machines may have copies of their own, so unlike versions count only if one is out of date. Of a folder, only entries that the function opens count, or the job's own output would refuse it. Without a trace, any read is unversioned. Only tested packages' ufuncs go without checksums.

The first version also refused a cache that workers share, so a file that a block reads and then rewrites is left out. A stored result is still not traced, so what it opens in C is not seen. The trace stays: without it, every import would make a function unversioned. The cost is a `stat` for each opening, and one read of `/proc` for each block.

## Tests

`file_replaced_while_a_function_runs_is_mixed_into_one_result`, `new_file_in_a_folder_that_a_function_lists_is_mixed_into_its_result`, `edited_file_of_parameters_in_python_is_mixed_into_a_result`, `table_that_arrow_maps_at_each_call_is_mixed_into_a_result`, `other_table_of_the_same_size_and_date_is_mixed_into_a_result`, `file_that_a_function_has_cached_is_no_longer_watched`, `older_kernel_misses_a_file_in_c_beside_one_in_python`, `element_of_a_ufunc_in_c_changes_between_two_reads`, `tests/api/test_opened_files.py`.
