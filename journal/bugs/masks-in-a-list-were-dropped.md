# The masks in a list of maps were dropped

Kind: wrong. State: fixed.

Found by a model tester of the connectors.

## How it showed

`sk.asarray([variable[0], variable[1]])`, with netCDF4's masked maps, had 1e20 for land.

## Cause

`unmasked` in `api/wrappers.py` looked only at the outermost object.

## Fix

It looks inside lists and tuples, however deep, and raises. That covers operands and assigned values too.

## Cost

None.

## Tests

`test_the_masks_in_a_list_of_maps_are_not_dropped` in `tests/api/test_numpys_ways.py`.
