# A dead further drive counted as sound

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

Linux shut down the file system of a machine's second drive. `ls` called every name ok, nothing was repaired, and the next lost machine took 9 saves of 24.

## Cause

Its folders were still listed from memory, and repair believed their sizes. Nothing read a file, and a read that failed was forgotten.

## Fix

Each server [keeps checking its drives](../sick-drives.md), which also gives the cost. A copy that cannot be read does not count.

## Tests

`tests/io/store/cases_sick_drives.py`: `dead_further_drive_counts_as_sound_and_the_next_loss_takes_saves`, and the cases that end in `is_outlived`.
