# A snapshot by hard links fails the jobs that are reading

Kind: promise. State: open.

Found by a model tester of 444eece.

## How it showed

After `cp -al`, a read says that the array has changed.

A function that links an input of over 4 MiB is refused for the same reason. A smaller file is known by its contents.

## Cause

A version includes the time of change, which a new link moves.

## Fix

None. That time is all that shows a rewrite in place by `cp -p` or `rsync --inplace` at the same size and date. To excuse it when the count of links has changed would pass such a rewrite whenever a snapshot was also taken, and would not cover a rotation, which keeps the count. To compare contents would read every chunk at the opening. So the needless error stays, in place of a wrong answer.

## Cost

None.

## Tests

- `snapshot_by_hard_links_fails_the_jobs_that_are_reading`
- `function_may_link_the_cache_that_it_has_made` passes, as its cache is smaller.
