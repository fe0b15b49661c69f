# A live reader's pins were lost

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

Its version was removed after the servers had been down for eight days, or after a salvage.

## Cause

A pin lapsed by its date, though nobody could have renewed it. A salvage could choose voters that had no pins.

## Fix

On servers a pin lapses only once one process has seen it overdue for five minutes, or by `--unpin-after`. A salvage first gives every disk's pins to the new voters.

## Tests

- `tests/io/store/cases_commits.py`: `pins_of_a_live_reader_lapse_while_the_servers_are_down`
- `tests/io/store/cases_repair.py`: `salvage_chooses_other_voters_and_misses_their_pins`
