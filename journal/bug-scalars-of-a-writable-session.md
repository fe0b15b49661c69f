# A dataset of scalars in a writable Icechunk session is refused

Kind: promise. State: open.

Found by a tester of the fixes to opening files.

## How it shows

Opening it for Skerry raises Icechunk's `ValueError` about pickling. A dataset with an array there did so already, but one of nothing but scalars ran
before [scalars were guarded](bug-scalars-read-unchecked.md).

## Cause

`Watched` pickles each file that it stamps, for the workers. A scalar never leaves the driver, but is stamped by the same class.

## What a fix needs

`Watched` would pickle only what is to be sent. That has not been tried, since the pickle also fixes what the file's description was at opening.

## Tests

`scalars_can_be_opened_in_a_store_that_cannot_be_pickled` in `tests/io/formats/cases_opening.py`.
