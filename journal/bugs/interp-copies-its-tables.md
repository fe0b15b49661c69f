# `interp` copied both of its tables

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

99 points in a long spilled series took 363 MiB under a limit of 64.

## Cause

NumPy copies tables that are read-only, as shards are.

## Fix

For a table longer than a tile, NumPy is given only the two ends and the entries on either side of each value.

## Cost

A search and a sort for each batch of values, in place of two copies of the tables.

## Tests

`tests/plan/cases_bounds.py`: `interp_copies_both_of_its_tables`.
