# A server forgot its rack while Slurm was silent

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

It restarted while the controller was down. Later saves had both copies in its rack, and were "ok".

## Cause

No answer became no rack.

## Fix

Its folder keeps Slurm's last answer. Disks with no rack among others that have one are warned of.

## Tests

- `tests/io/store/cases_mounts.py`: `server_that_restarts_without_slurms_controller_forgets_its_rack`
