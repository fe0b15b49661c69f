# Totals that are damaged in spill while they are being taken are wrong, with no error

Kind: wrong. State: fixed.

Found by the reader who wrote [this review](../readings/memory-again.md).

## How it showed

Single bits of spill files were flipped at random moments of `x * 5 - x.sum(0)`, where `x` came of a scan, under a limit of 4 MiB. Once a whole column was wrong.
At chosen moments it is wrong every time. That breaks [P1 and P60](../../tests/history/promises.md).

## Cause

The totals fill 8 KiB, and are taken in five strips. A `Guard` checks a run of 64 KiB before its first cell, and takes its checksum after its last. It adds up the bits in between
only if cells are narrow, and these are contiguous. But each cell of a reduction reads a whole strip of the operand, so the first lies unguarded for as long as the other four take.

In the same trial a local `sort` once had a row that was sorted from a damaged element. That did not happen again at 18 chosen moments, and may be
[the instant between a guard's write and its checksum](spill-damaged-meanwhile.md). One flip just after a donated operand's check, as the all-reduce began, also went unnoticed.

## Fix

A guard always adds up the bits, since nearly any two cells share a run. An all-reduce, or a small all-gather, shields its donated operand.

## Cost

A stage reads its spilled result once more, or twice if it is in place. For 500 MiB in the system's cache, `x + 1` took 1.3 s of processor time against 0.8, and `x += 1` 1.7 against 0.9.

## Tests

`tests/history/cases_damaged_spill.py`: `totals_that_are_damaged_in_spill_as_they_are_taken_give_no_wrong_anomaly`.
`tests/io/formats/test_damaged_spill.py`: `test_totals_that_are_damaged_as_their_all_reduce_begins_raise`.
`tests/io/cases_disks.py`: `spill_that_is_damaged_between_two_tiles_is_noticed`.
