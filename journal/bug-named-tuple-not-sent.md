# A named tuple that is replaced in a package does not reach the workers

Kind: wrong. State: open.

Found by the tester who wrote [this review](reading-units-and-tables.md).

## How it shows

A script runs `package.constants = package.constants._replace(g=3.7)`. A function that reads `constants.g` uses 9.81 on the workers, with no error. Other subclasses of `tuple` are lost in the same way. 212931b has this too.

## Cause

`settings._within` compares the items only of a plain `tuple`. A subclass is taken for an object, whose attributes are compared, and it has none. It can be pickled, so `_arrives` holds, and no sample is taken.

## What a fix needs

*A fix is left to try.* A worker could take the script's tuple if its items differ, as it does a plain one, but must keep those that describe its own machine. Or `_doubt_if_unsent` could ask for a sample.

## Tests

`named_tuple_that_is_replaced_in_a_package_holds` in `tests/api/cases_shipping.py`, which is expected to fail.
