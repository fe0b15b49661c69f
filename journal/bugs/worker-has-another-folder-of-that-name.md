# With `pure=False`, a worker's folder of the same name may lack a file

Kind: wrong. State: open.

Found by the model that fixed the case of a missing folder.

## How it shows, and why

The script and a worker each have a home of their own under one name, as on Kubernetes. A function that tests for an optional file there goes without it. So it does for a file that it names by an absolute path.
Nothing is watched with `pure=False`, so only the audit's sample can notice.

## What has been weighed

Nothing was built. Comparing the two folders' names would refuse any job beside which a download makes and removes files, and would miss every other folder. `audit="all"` is exact, but has the script compute everything.

## Tests

`function_does_not_go_without_a_file_that_the_workers_folder_of_that_name_lacks`, in `tests/shipping/cases_left_open.py`.
