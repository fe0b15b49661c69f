# Spill that is damaged while it is written or read gives wrong numbers

Kind: wrong. State: partly fixed.

## How it showed

Damage to the start of a spill file, while its end was being computed, never raised. Nor did damage
to an operand during a long step.

## Cause

Checksums were taken once a step had ended, by reading the file back, and were checked only before a
step. After a cancellation, an array that was still on disk had its checksums taken anew, unchecked.

## Fix

Stages, exchanges and moves to disk tell `Spill.finish` of each piece as they write it, and a run
gets its checksum as soon as it is whole. Operands are checked again after a step, also those
beneath a streamed value. An array that is on disk already keeps its checksums.

Still sealed at the step's end: results that a step works on in place over several passes (long
sorts, scans, sums of terms), and those written in stretches of under 256 bytes. A stage that writes straight over its operand
checks each run just before its tile, as does a user's gufunc. Any other donated operand is checked only before its step. Closing that needs a check before each pass in each kernel; the
system does not tell us reliably which pages have been written.

## Cost

Each step checks its spilled operands twice. If they do not fit in the system's cache, that is a
third read from the disk where there were two.

## Tests

`spill_that_is_damaged_as_it_is_written_is_noticed` in `tests/io/cases_disks.py`;
`test_damage_while_a_step_reads_never_becomes_a_value` in `tests/io/formats/test_spill.py`.
Also `spill_that_is_damaged_while_it_is_written_over_is_noticed` in `tests/io/cases_disks.py`.
Expected to fail, in that file: `spill_that_is_damaged_during_the_scan_of_one_long_line_is_noticed`.
