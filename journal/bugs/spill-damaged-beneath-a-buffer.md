# `x = sin(x)` on damaged spill gives NaN

Kind: wrong. State: fixed.

Found by a developer, in the course of fixing other bugs.

## How it showed

The end of a spilled array was damaged while `sin` was being written over its start. The result had a NaN, and nothing raised.

## Cause

A stage checks each run just before the tile that writes over it, but left out every result whose writing is delayed. One that only
passes through a buffer within its own tile counts as delayed too.

## Fix

Those are checked like the rest. [Other steps](spill-damaged-meanwhile.md) have an entry of their own.

## Cost

One more checksum of each such run.

## Tests

tests/io/formats/test_spill.py: `test_damage_to_an_operand_that_a_stage_writes_over_never_becomes_a_value`, with `sin`.
