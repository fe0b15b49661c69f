# A save that recovered replaced one that began after it

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

A long save lost a worker after a later save of that name had returned. It started again, and
removed the later one's data.

## Cause

Each attempt took a new stamp.

## Fix

A further attempt takes the very next stamp after its last, so nothing can lie between them, and it
is below that of any later save. Only if a later save has been abandoned, which bars every lower
stamp, does it take a new one. The model checker has four more scenarios for it.

## Cost

None: records and messages are as they were.

## Tests

`tests/io/store/cases_store.py`: `save_that_began_later_wins_though_the_earlier_one_recovers`.
`tests/io/store/test_protocol_model.py`. `tests/io/store/test_risks.py`:
`test_a_second_attempt_keeps_its_place_unless_the_later_save_was_abandoned`.
