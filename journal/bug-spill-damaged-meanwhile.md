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

A stage that writes straight over its operand checks each run just before its tile, as does a user's gufunc.
A stencil in place does so as each cell is copied out of its ring, and so does a stage that has a sum among its other results.
Narrow tiles leave a run half written for much of the stage, so `worker/stages/guarding.py` also adds up the bits that they replace and write.
A scan of a long line checks and seals the runs as it passes them. Sorts, `unique` and indexing go over their files in no
such order, but only move elements. So `ops/conservation.py` compares the sum of the bits that went in with that of the
result. A quickselect, which need not end on a damaged run, now has a limit.

`bincount`, `ufunc.at` and `x[index] = y` keep that sum up to date with what each batch takes out and puts in, and `searchsorted` with its
answers. The checked copy of their indices is sealed as it is written. Long doubles are summed as doubles, since their padding raised false alarms.

So do histograms, products of matrices and `cov`. Each change is made to a copy of the elements in hand (`conservation.replace`), or damage to those
would pass for a part of it. An exchange that adds up partials seals each round's chunk, and a move to disk seals every half MiB, where it had waited for eight.

Still sealed only at the step's end: the results of other kernels (totals of groups, QR, windows),
and those that an exchange writes in stretches that are short or far apart. An assignment misses damage to its target while that is first being copied, and an exchange misses damage to the chunk of its round. Totals of groups were
tried, but they are made within stages, whose other writes to the same result would then be false alarms. Scratch that is on disk has no
checksums, and any other donated operand is checked only before its step. Closing that needs a check around each batch in each kernel; the
system does not tell us reliably which pages have been written.

## Cost

Each step checks its spilled operands twice. If they do not fit in the system's cache, that is a
third read from the disk where there were two. A sort, `unique` or selection that spills goes over its elements twice more. One that
does not spill pays one small all-reduce to find that out, unless it is a selection. An assignment by index to a spilled array
goes over that array twice more, and sorts each batch's rows. A histogram on disk sorts its batches too. It and a product on disk add up their result once or twice more, and each block twice as it changes;
the copy of a block takes up to 8 MiB. Those times were not measured. A stage with narrow tiles reads a spilled result once more, and a spilled
operand beneath it once more too. A stencil with a sum of columns over 128 MiB of spill took 0.6 s of processor time in place of 0.3.

## Tests

`spill_that_is_damaged_as_it_is_written_is_noticed` in `tests/io/cases_disks.py`;
`test_damage_while_a_step_reads_never_becomes_a_value` in `tests/io/formats/test_spill.py`.
Also `test_damage_during_a_stencil_or_a_sum_in_place_is_noticed` there, the other cases named `spill_that_is_damaged_...`, and the tests of false alarms at the end of `test_spill.py`.
Expected to fail, in the first file: `spill_that_is_damaged_while_groups_are_added_up_is_noticed`.
