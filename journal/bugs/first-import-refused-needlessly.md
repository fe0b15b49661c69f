# A module that a function is the first to import can be refused needlessly

Kind: promise. State: open.

Found by a model tester, who was trying eadc454b.

## How it showed

A function with no dtype ran `from . import eos`, and `eos` imported its package's constants. It raised `PlanError`, and had been right at 444eece.

## Cause

`trial_imports.vetting` drops any such module that has changed, or that imports from a package with a stand-in, even if it keeps nothing.

## Fix

Importing the module again after the trial passed this case. It gave other wrong answers, as the second import lacked what the function had set up, and was undone.

## Tests

`a_function_may_import_a_sibling_that_imports_its_packages_constants`.
