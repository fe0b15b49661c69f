# With `pure=False`, a worker's folder of the same name may lack a file

Kind: wrong. State: open.

Found by the model that fixed the case of a missing folder.

## How it shows, and why

The script and a worker each have a home of their own under one name, as on Kubernetes. A function that tests for an optional file there goes without it.
Nothing is watched with `pure=False`, so only the audit's sample could notice. That is fixed for the script's current folder, and open for any other.

## The fix for the current folder

Each call sends the names of up to 1,000 of its entries. The result raises if a worker lacks one, both before its first block and at the verdict, and the script still has the same file.
So a file that a download or the function removes is no reason. A worker that has the very same folder on the same machine compares nothing. Several machines that share a folder by NFS were not run.

On a shared machine, a call took 0.07 ms more in a folder of 20 files, and 0.7 ms in one of 5,000, where it sends 20 kB. A worker with another device took 0.1 and 3.5 ms.
A job with `pure=False` whose workers have another folder of that name is now refused even if it uses no file there, as it already was if they had none.

## What is still wrong

A file in another folder, or deeper in two folders that have the same entries, is missed. So is one that has the same name and other contents.
Only a watcher could tell which paths a function asks for, and the rule is that `pure=False` [has none](../files-of-functions.md#one-bit-and-no-history), since the last did harm. Comparing every mount would refuse any cluster whose machines have a `/tmp` of their own.
`audit="all"` is exact, but has the script compute everything.

## Tests

In `tests/shipping/cases_left_open.py`: `function_does_not_go_without_a_file_that_the_workers_folder_of_that_name_lacks` and `function_may_remove_a_file_of_a_folder_that_it_shares` pass.
`function_does_not_go_without_a_file_of_another_folder_that_the_worker_lacks` is an expected failure.
