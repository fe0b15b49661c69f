# Repair deleted a version that a suspended driver was reading

Kind: lost. State: fixed.

Found by the outside check of 212931b.

## How it showed

Each of two machines was replaced in turn while a reader was suspended, and the second repair
removed its version.

## Cause

Only a driver renewed its pins. Repair copied the chunks and the record, but never the pin.

## Fix

`Catalog.spread_pins` copies each pin to the voters that lack it. A copy holds the age that the pin
had, so it lapses at the same time. A copy is taken back if its driver removes the pin meanwhile.

## Cost

A copied pin's file holds a number, which older releases ignore. Two more rounds in each pass of
repair.

## Tests

`tests/io/store/cases_store.py`: `pin_of_a_suspended_driver_is_repaired`.
`tests/io/store/test_risks.py`: `test_a_copied_pin_keeps_its_age`.
