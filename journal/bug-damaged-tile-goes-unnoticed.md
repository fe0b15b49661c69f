# Damage to a tile of spill that is still being written gives wrong numbers

Kind: wrong. State: open.

## How it showed

At 75d620a, two of 159 bits that were flipped in spill files at random moments became wrong values, with no error ([the checks](promise-checks.md)). That breaks P1 and P60.

## Cause

A `Guard` adds up a cell's bits from the mapped file, once all of the cell is written. Until then nothing vouches for it, and these cells had 2 MB.
The flips went through the system's cache. A real disk can do the same only to a page that is written out, dropped and read back within one tile's time.

## Fix

None has been tried. A tile could be computed in memory, added up there, and then copied to the file.

## Cost

None.

## Tests

`tests/history/cases_found.py`: `tile_that_is_damaged_in_spill_before_its_checksum_gives_no_wrong_value`, which is expected to fail.
