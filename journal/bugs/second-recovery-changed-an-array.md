# An array that was read has other values after a second recovery

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

A worker died while a function first ran. Its result was read, a file that the function used was edited, and
another worker died. The array then had other values.

## Cause

The digests of what a replay made for the first time stayed on the replay's own nodes.

## Fix

A replay hands them to the program's nodes. It now also holds signals back while it changes the program, so
that Ctrl-C cannot leave half of the names new.

## Cost

None.

## Tests

tests/driver/recovery/cases_hangs.py: `second_recovery_changes_an_array_that_was_read`.
