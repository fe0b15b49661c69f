# A function was blamed for damage to the blocks of its audit

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

After damage in the spill folder, the audit said that a function gave 2.0 on a worker and 131072.0 in the script, and advised `audit=0`. A truncated file gave a bare `ValueError`.

## Cause

The file of blocks had no checksums.

## Fix

Each operand and result has one. The function's result carries a `StoreError` if one fails.

## Cost

A CRC of each block that is kept. Not timed.

## Tests

`tests/io/formats/test_damaged_spill.py`: `test_a_function_is_not_blamed_for_damage_to_the_blocks_of_its_audit`.
