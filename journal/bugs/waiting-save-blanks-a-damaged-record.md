# A waiting save blanks a damaged record, and a load then says that nothing is saved

Kind: wrong. State: fixed.

Found by a tester of the fixes to changes of roster, from a lead of their author's.

## How it showed

A name's record was damaged on one of two servers. A save of that name took its place in line, and waited for its workers. The other server stopped before the next pass of repair.
A load then said that nothing was saved, and `verify` said so too, and exited with 0. The save loaded again when that server was back. Without the waiting save, the load says that the record is damaged.
It takes two faults within one pause of the repair, which was seconds in a small store, and is five minutes at most. e7555b1 blanks the record too, when a place is taken.

## Cause

`Voter.reserve` puts a blank entry in place of a damaged one, and that disk then answers reads as if it had never had the name. One disk of a pair is enough for a read.

## Fix

A save that meets a damaged copy as it reads the name's record settles the current one on every voter, before it reserves a stamp (`records.mend`).

## Cost

Two more rounds for such a save. A copy that is damaged between that read and the reservation is still blanked.

## Tests

`tests/io/store/cases_store.py`: `a_place_in_line_does_not_hide_that_a_record_is_damaged`.
