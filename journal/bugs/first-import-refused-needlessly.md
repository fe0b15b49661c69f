# A module that a function is the first to import can be refused needlessly

Kind: promise. State: fixed.

Found by a model tester, who was trying eadc454b.

## How it showed

A function with no dtype ran `from . import eos`, and `eos` imported its package's constants. It raised `PlanError`, and had been right at 444eece.

## Cause

`trial_imports.vetting` drops any such module that has changed, or that imports from a package with a stand-in, even if it keeps nothing.

## Fix

The trial now [gets a stand-in for such a module too](trial-spoilt-a-module-that-it-was-first-to-import.md), so nothing need be vetted afterwards.

## A failed attempt

Importing the module again after the trial passed this case. It gave other wrong answers, as the second import lacked what the function had set up, and was undone.

## Tests

`a_function_may_import_a_sibling_that_imports_its_packages_constants`.
Siblings are in `tests/shipping/test_first_imports.py`.
