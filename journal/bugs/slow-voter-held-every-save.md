# One slow or switched-off voter held up every save

Kind: hang. State: fixed.

Found by a model tester.

## How it showed

With syncs of 2 s on one disk of three, saves of 80 bytes took six minutes. A machine that was off cost each save 30 s.

## Cause

Every round waited for every voter, and a server's threads took the records' lock from one another. "No route to host" did not count as silence.

## Fix

A server's threads queue for the lock, and give up after 15 s. A small save or a load leaves behind a voter that it can spare, after 4 s of lag in all. An unreachable host counts as silent.

## Cost

A thread for each vote. A save of over 64 MiB still waits for a slow voter.

## Tests

- `tests/io/store/cases_commits.py`: `one_slow_voter_holds_every_save_for_many_minutes`
- `tests/io/store/cases_silent_disks.py`: `a_machine_that_is_switched_off_holds_up_every_step_of_a_save`
