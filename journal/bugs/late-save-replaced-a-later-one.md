# A save that was held up replaced one that began later

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

A silent disk or an outage kept a save from the store, or an abandoned save barred it. It then replaced a later one that had returned.

## Cause

It took a stamp above all that it found when it arrived.

## Fix

A save's stamp dates from its call. Each server says how long ago it first heard of a higher one, and the save stays below that if a majority heard of it after the call. Where no disk knows, and the clocks put a committed rival over a second later, the save raises. A barred save is lifted only just above the bar. The model checker has both steps.

## Cost

A save may now raise, after a restart of the servers or in a folder or a bucket. Of two that overlap, a held-up one can still win if the other's clock is wrong by more than the time between them.

## What else was tried

Trusting the clocks alone loses a confirmed save, as `test_it_catches_a_late_save_that_trusts_the_clocks` shows. A record's date was rejected too, since any repair moves it.

## Tests

- `tests/io/store/cases_silent_disks.py`: `one_silent_disk_lets_a_save_replace_a_later_one_that_has_returned`
- `tests/io/store/cases_commits.py`: `save_that_began_in_an_outage_replaces_a_later_one`
- `tests/io/store/cases_backups.py`: `abandoned_save_lets_an_earlier_one_replace_a_later`
- `tests/io/store/test_order.py`: `test_a_save_that_began_eight_seconds_ago`
- `tests/io/store/test_order.py`: `test_two_saves_that_were_given_up_keep_their_order`
