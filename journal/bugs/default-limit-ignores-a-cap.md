# The default `memory_limit` ignores `ulimit -d`

Kind: crash. State: open.

Found by a model, as it read [the loosened tests](../loosened-tests.md).

## How it showed

An array that passes the cap fails the mesh with `MemoryError`, where it should have been refused.

## Cause

The default is a share of the machine's memory. It also leaves no room under the cap to spill.

## Fix

None has been tried. Workers report what they may map, but that figure is divided among all the cores of a machine that never overcommits, so it would be too low a limit there.

## Cost

None.

## Tests

Expected to fail, in `tests/plan/cases_bounds.py`: `the_default_limit_ignores_a_cap_on_data`.
