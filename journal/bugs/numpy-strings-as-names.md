# A NumPy string as a name or a key failed the commit

Kind: crash. State: fixed.

Found by the outside check of 212931b.

## How it showed

On a two-copy store the whole array was written, and the commit raised `TypeError`.

## Cause

No message takes a subclass of `str`.

## Fix

`save`, `load` and `share` make plain strings of names, keys and readers.

## Cost

None.

## Tests

`tests/io/store/cases_store.py`: `names_and_keys_may_be_numpys_strings`.
