# Repair copied what a restarting machine had

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

A machine restarted within `--repair-after`, and the files that an earlier repair had given it were copied again. The room never came back. The case sometimes passed, and so could fail CI as an expected failure.

## Cause

A restarting disk was credited only with the files whose `homes` name it.

## Fix

Repair chooses disks in a fixed order for each file. If a restarting disk is the first choice, it is taken to have the file, and is waited for. That does not apply while a lost disk's files are yet to be copied, which no restart may hold up. The repairing server notes on its disk which lost ones it has finished with.

The case still failed now and then, as in 2 of 20 runs at once. The logs showed a deputy's repair making the copies. A disk that went after a pass had begun was not waited for. It now is, in a store without racks.

## Cost

A file that a save sent round a slow disk is still copied to that disk, if its holder restarts. That cannot be told from a file which the disk has lost.

## Tests

- `tests/io/store/cases_repair.py`: `repair_copies_what_a_restarting_machine_has`
- `tests/io/store/test_large_store.py`: `test_a_restarting_disk_is_awaited_only_for_what_repair_may_have_given_it`
