# `is` on a string is true in the script and false on a worker

Kind: wrong. State: partly fixed.

Found by the reader who wrote [this review](reading-shipping-again.md).

## How it showed

A function had `how=package.AUTO` as a default, and the package tested `how is AUTO`, where `AUTO` was `"auto"`. Workers took the other branch, as they did at 212931b.

## Cause

A pickle copies a string, and does not note that Python had interned it.

## Fix

A string that is one word, and is interned on the driver, is interned on the worker too.

What is left is a package's constant that Python does not intern: a phrase, a tuple or a number. Sending it by name, as we do the package's other objects, does not work. Equal constants are often one object
by accident, so the name that has it may belong to a module that the function never uses, or hold something else on a worker, as a version or a path does. That would turn right answers into wrong ones.

## Cost

One byte for each such string. From Python 3.12 an interned string is never freed, and the test interns those words of a function that were not yet.

## Tests

`tests/api/test_patches_and_aliases.py` ("a word"). `tests/api/cases_shipping.py`, as a known bug: `phrase_that_a_package_knows_by_its_identity_is_that_on_workers`.
