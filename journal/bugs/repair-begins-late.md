# Repair began minutes late in a large store

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

With 3,000 arrays saved, nothing was copied in the 45 s after a machine was lost.

## Cause

The rest after a pass was 100 times its processor time, and nothing cut it short.

## Fix

The disks are looked at every few seconds, and a pass begins as soon as one has gone, come or been
emptied. Other passes are at most five minutes apart. The daily reading of every
chunk, which can take hours, has a thread of its own.

## Cost

Two small calls to each disk every few seconds. A store whose pass takes over 3 s of processor time
spends more than a hundredth of a core on them.

## Tests

`tests/io/store/cases_store.py`: `repair_begins_soon_however_much_is_saved`.
`tests/io/store/test_risks.py`: `test_the_daily_reading_does_not_hold_up_the_repair_of_a_lost_disk`.
