# An explanation makes a lost roster again

Kind: promise. State: open.

Found by the tester who wrote [this review](reading-store-surroundings.md).

## How it shows

A plain folder has lost `records/roster`. A job that loads from it is given to `skerry explain`, which writes a new roster and logs a warning.
So do `sk.explain` and a dry run's block. P42 says that they write nothing. The roster is the one that a real load would have made.

## Cause

A look finds a save's shapes through the same catalog as a load, and that [founds an only disk again](bug-purged-roster.md) before it reads.

## What a fix needs

No fix has been tried. A look could read the only disk's records without a roster, or refuse and name `skerry store repair`.

## Tests

`explaining_a_load_does_not_make_a_lost_roster_again` in `tests/io/store/cases_store.py`, which is expected to fail.
