# A save that a rerun skipped left its array in its file

Kind: promise. State: fixed.

Found by a model tester of the core, as a lead.

## How it showed

A script saved an array, deleted the file that it came from, and went on to use the array. That worked in a first run, and raised in a rerun under `resume=`. The save was sound.

## Cause

A real save computes its array. A skipped one did not.

## Fix

If the array comes from files and has room, it is read back from the save.

## Cost

A load for each such save.

## Tests

`array_whose_save_a_rerun_skipped_outlives_its_file`, in `tests/io/formats/cases_persisted_views.py`.
