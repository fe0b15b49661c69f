# Each checkpoint began a loop's audits anew

Kind: promise. State: fixed.

Found by [the outside check](../promise-checks.md), as seed 11107.

## How it showed

On Slurm jobs of a minute, a chain of 380 calls of a function, 95 s of work, took 174 s on a mesh that had recovered twice, and 121 s on one that had not. P34's check allows 170.

## Cause

Of a loop that reads nothing, the script audits turns 1, 2, 3, 4, 8, 16 and so on. That count began again at every question to the workers, and a checkpoint asks one.
After two faults the mesh checkpointed about every 9 s, so the script computed about six turns again each time, while the workers were idle. The checkpoints' own timing left that out, and showed 0.0 s.

*Wrong guess:* that the uptime should count the work before a planned move. That is right, but gains nothing here.

## Fix

Only the user's own reads begin the count again. So which turns are audited no longer depends on when checkpoints fall.

These are single runs of that chain, on a real Slurm and a busy computer.

| Before the chain | Seconds, and moves to a new job | With the fix |
|---|---|---|
| No fault | 121, 2 | |
| Two workers killed, without the change to the uptime | 173, 4 | |
| Two workers killed | 172, 4 | 115, 2 |
| A worker killed near the limit, and a job out of time, as in the check | 162, 4; at 36561a93, 164, 4 | 114, 3 |

## Tests

`tests/api/test_audit.py`: `test_checkpoints_do_not_make_a_loop_audited_more_often`.
