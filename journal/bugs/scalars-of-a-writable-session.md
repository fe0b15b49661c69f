# A dataset of scalars in a writable Icechunk session was refused

Kind: promise. State: fixed.

Found by a tester of the fixes to opening files.

## How it showed

Opening it for Skerry raised Icechunk's `ValueError` about pickling. A dataset with an array there did so already, but one of nothing but scalars ran
before [scalars were guarded](scalars-read-unchecked.md).

## Cause

`Watched` pickles each file that it stamps, for the workers. A scalar never leaves the driver, but is stamped by the same class.

## Fix

A file that stays on the driver is kept as it is, if it cannot be pickled. Arrays in such a store are refused as before.

## Cost

None.

## Tests

`scalars_can_be_opened_in_a_store_that_cannot_be_pickled` in `tests/io/formats/cases_opening.py`.
