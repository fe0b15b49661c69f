# `verify` exited with 0 for another person's lost save

Kind: promise. State: fixed.

Found by a tester of the operator's tools.

## How it showed

An operator who also had a person's credentials verified only that person's saves, even with `--secret-file`. And a shared save that was asked for by name passed unread. 212931b does both.

## Cause

The credentials came before the secret, and a save that may not be looked at had no state.

## Fix

`--secret-file` comes first. `verify` of a name that only its owner may look at says so, and exits with 1.

## Cost

None.

## Tests

`test_verify_does_not_pass_what_it_has_not_looked_at` in `tests/io/store/test_standalone.py`.
