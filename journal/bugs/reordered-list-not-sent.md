# A package's list of objects keeps its old order on the workers

Kind: wrong. State: fixed.

Found by the tester who wrote [this review](../readings/persist-and-kept-tuples.md).

## How it showed

A script ran `package.rules.reverse()` on a list of named tuples or of dataclasses. A function that read `rules[0]` used the old first rule on the workers, with no error. e7555b1 and 212931b do the same.
A list of numbers or of plain tuples is sent rightly.

## Cause

`_is_reordered` in `ops/shipping/settings.py` leaves alone a list that has the same objects in another order, since one that was made from a set differs in each process. The function was not tried on a sample.

## Fix

A function that reaches such a list is tried on a sample, and refused if a worker's answer differs (`_may_be_reordered`).

## What is left

The sample has [the limits of any sample](options-set-at-import.md). A worker cannot refuse for the order alone, as that of a list which was made from a set differs with nothing changed.
To send the order would [part it from a second list](copied-state-loses-its-ties.md) that a worker has made in its own order.

## Cost

The driver cannot tell whether the order has changed, so every function that reaches such a list is tried, at each application.

## Tests

In `tests/api/cases_shipping.py`: `reversed_list_of_a_packages_objects_is_tried_on_a_sample`, and as a known bug, `list_of_a_packages_objects_that_is_reversed_holds`.

## How it was closed

[A package's state is no longer copied](../declared-imports.md). An undeclared package is refused, and a declared one gets its state from `setup`. The scenarios are now in `tests/api/shipping/states_of_packages.py`.
