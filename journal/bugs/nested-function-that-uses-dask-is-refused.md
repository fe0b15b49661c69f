# A nested function that uses Dask is refused

Kind: promise. State: fixed.

Found by the reader who wrote [this review](../readings/claim-fixes.md).

## How it showed

A function was defined inside another, in a module beside the script, and gave a local function of its own to Dask.
The work failed with "helpers.analyse was not sent to the workers". It ran at 212931b, and it runs if it is in the script.

## Cause

Dask pickles a function in order to name its task, and pickle first looks for it under its qualified name, which starts
with the outer function. The worker's stand-in for the module (`ops/shipping/namespaces.py`) recorded that look as a
refusal, which stood even if it is caught.

## Fix

The stand-in tells pickle's look from the user's, and says that it has no such name. That is true of whatever a pickler holds,
which is on the worker and so is not what was left unsent. The pickler then sends it by value.

## Cost

None.

## Tests

tests/shipping/cases_settings.py: `nested_function_of_a_module_may_use_dask`.
