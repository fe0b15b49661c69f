# A trial leaves made-up data in a module's cache

Kind: wrong. State: fixed.

Found by a model tester, who was trying eadc454b.

## How it showed

A function with no dtype was the first to import a module, and filled a table that a `functools.cache` there returns. The workers gave 6.6, and not 10.

## Cause

`trial_imports.vetting` keeps a module whose digest has not changed, and the digest does not see into a cache.

## Fix

The trial now [gets a stand-in for such a module too](trial-spoilt-a-module-that-it-was-first-to-import.md), so nothing need be vetted afterwards.

## A failed attempt

Importing the module again after the trial passed this case. It gave other wrong answers, as the second import lacked what the function had set up, and was undone.

## Tests

`a_cache_of_a_module_that_the_trial_imported_keeps_none_of_its_made_up_data`.
Siblings are in `tests/shipping/test_first_imports.py`.
