# With `pure=False`, a worker's folder of the same name may lack a file

Kind: wrong. State: open.

Found by the model that fixed the case of a missing folder.

## How it shows, and why

The script and a worker each have a home of their own under one name, as on Kubernetes. A function that tests for an optional file there goes without it. So it does for a file that it names by an absolute path.
Nothing is watched with `pure=False`, so only the audit's sample can notice.

## What has been weighed

Comparing the two folders' entries was built in 31b804b4, and taken out. It refused every function, even `a * 3`, where workers have homes of their own and the script's holds a notebook. It refused 4 calls of 150 in a shared folder while a file was being replaced, and it missed every other folder. `audit="all"` is exact, but has the script compute everything.

## Tests

`function_does_not_go_without_a_file_that_the_workers_folder_of_that_name_lacks`, in `tests/shipping/cases_left_open.py`.
