# The copies that are made while a machine is off stay when it is back

Kind: promise. State: open.

Found by a model tester.

## How it showed

One of three machines was off for longer than `--repair-after`. Afterwards two disks stayed 96% full, and a save that had fitted was refused.

## Cause

Repair removes only damaged copies. A sound one goes only with its version.

## Fix

No code was tried. Two repairs that run at once, and see different disks, must never each remove the copy that the other has counted.

## Tests

`tests/io/store/cases_room.py`: `room_comes_back_after_a_machine_has_been_off`.
