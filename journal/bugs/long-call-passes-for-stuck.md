# One person's long request stopped the store for everybody

Kind: security. State: fixed.

Found by the outside check of 212931b.

## How it showed

From 15 s after Bob sent one request of 6 MB, every server refused everybody with "the disk is stuck".

## Cause

`Stalls` counted the whole length of any call as waiting, unless something was written meanwhile.

## Fix

`advance` feeds every watchdog of the call that is advancing, so only a call that gets nowhere counts.

## Cost

None.

## Tests

`tests/cluster/cases_security.py`: `one_persons_long_call_does_not_stop_the_store`.
