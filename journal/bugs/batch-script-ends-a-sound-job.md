# Our batch script ended a sound job after two minutes

Kind: crash. State: fixed.

Found by a tester of the connectors.

## How it showed

Every mesh in a Slurm partition with `Hidden=YES` failed after exactly 120 s. And no mesh could start if the site's prolog took two minutes longer on one node than on the first. 212931b has both.

## Cause

The script ends a job in which it finds no pilots, so that one whose driver has died does not linger. But `squeue` hides the steps of a hidden partition from an ordinary user.
And the script starts when the first node's prolog ends, while the pilots wait for the last.

## Fix

It asks with `--all`, and begins to count only once the prologs have ended. The driver's own lists of jobs and nodes use `--all` too.

## Cost

One more `squeue` as a job starts, and one every 10 s during its prolog.

## Tests

`a_hidden_partition` and `one_nodes_prolog_is_slow` in `tests/cluster/test_slurm.py`.
