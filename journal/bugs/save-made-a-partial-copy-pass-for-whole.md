# A save made a half-restored store pass for whole

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

After one save in a copy that lacked a name, that name was said never to have been saved, and `verify` passed.

## Cause

Whenever the roster was written, it was marked as an original's.

## Fix

While records are lacking, it is marked as a copy's.

## Tests

`tests/tools/cli/cases_stores.py`: `half_restored_store_still_refuses_a_missing_name_after_another_is_saved`.
