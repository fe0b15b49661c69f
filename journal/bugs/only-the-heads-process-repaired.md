# Nobody repaired a cluster while the head's disk server was paused

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

Under `skerry node`, the process that serves the head's disk was stopped. No copy was made again in 50 s, with `--repair-after=2`.

## Cause

Only that process repaired, and its node replaces it only once it has ended.

## Fix

While the head's disk does not answer, the first machine by name whose disk does answer repairs too. Any number may repair at once.

## Cost

To find its place in line, a follower fetches the list of machines. The kth in line does so every 3k seconds, so by arithmetic the head of 1,000 machines is asked 2.5 times a second. That was not run.

## Tests

`tests/cluster/cases_deputies.py`: `nobody_repairs_a_cluster_while_the_heads_disk_server_is_paused`.
