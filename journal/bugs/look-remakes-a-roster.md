# An explanation makes a lost roster again

Kind: promise. State: fixed.

Found by the tester who wrote [this review](../readings/store-surroundings.md).

## How it shows

A plain folder has lost `records/roster`. A job that loads from it is given to `skerry explain`, which writes a new roster and logs a warning.
So do `sk.explain` and a dry run's block. P42 says that they write nothing. The roster is the one that a real load would have made.

## Cause

A look finds a save's shapes through the same catalog as a load, and that [founds an only disk again](purged-roster.md) before it reads.

## What a fix needs

Giving the look a roster that is only in memory was tried. With epoch 0 the store is taken for a new one, and the load says that nothing is saved. With epoch 1 the disk refuses to answer,
as it must when it has not caught up. *A fix is left to try:* a read that needs no roster, which is a change to the store's protocol.
A look could also refuse and name `skerry store repair`. That would stop explanations that are right today, to save a write that loses nothing, and so it was not done.

## Tests

`explaining_a_load_does_not_make_a_lost_roster_again` in `tests/io/store/cases_store.py`.

## Since the sandbox

An explanation [cannot change the folder](../sandbox.md), so that case passes. A dry run's block still reads the catalog as a load does.

## How it was closed

A dry run reads the only disk's record without a roster, and makes none. The cases above are no longer expected to fail.
