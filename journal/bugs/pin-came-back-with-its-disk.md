# A pin that was let go came back with its disk

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

A server was restarting as a script ended. The version that the script had loaded kept its room for a week.

## Cause

Repair copied the pin from that disk to the others, as it could not tell one that was let go from one that they had lost.

## Fix

A server remembers the last 10,000 pins that their holders have removed. If repair offers it one of those, it says so, and repair removes it everywhere.

## Cost

That is in memory. If every voter has restarted meanwhile, the pin lapses as a dead driver's does.

## Tests

- `tests/io/store/cases_silent_disks.py`: `a_pin_that_was_let_go_during_a_reboot_keeps_its_version_for_a_week`
