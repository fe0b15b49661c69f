# A package's list of objects keeps its old order on the workers

Kind: wrong. State: open.

Found by the tester who wrote [this review](reading-persist-and-kept-tuples.md).

## How it showed

A script ran `package.rules.reverse()` on a list of named tuples or of dataclasses. A function that read `rules[0]` used the old first rule on the workers, with no error. e7555b1 and 212931b do the same.
A list of numbers or of plain tuples is sent rightly.

## Cause

`_is_reordered` in `ops/shipping/settings.py` leaves alone a list that has the same objects in another order, since one that was made from a set differs in each process. The function is not tried on a sample.

## What is left

All of it. To send the order would [part it from a second list](bug-copied-state-loses-its-ties.md) that a worker has made in its own order. We tried no fix.

## Tests

Expected to fail, in `tests/api/cases_shipping.py`: `list_of_a_packages_objects_that_is_reversed_holds`.
