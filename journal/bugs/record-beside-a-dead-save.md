# A damaged record was never repaired beside a dead save

Kind: lost. State: fixed.

Found by the outside check of 212931b.

## How it showed

After a driver was killed in a save, a damaged record of that name stayed damaged, and the save was
lost with the other machine.

## Cause

`tidy` tried to abandon the draft in place of spreading the record. The damaged disk could not
promise, so that failed on every pass.

## Fix

It settles an uneven or damaged record first.

## Cost

None.

## Tests

`tests/io/store/cases_store.py`: `damaged_record_is_repaired_though_a_dead_save_lies_beside_it`.
