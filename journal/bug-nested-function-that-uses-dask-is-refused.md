# A nested function that uses Dask is refused

Kind: promise. State: open.

## How it showed

A function was defined inside another, in a module beside the script, and gave a local function of its own to Dask.
The work failed with "helpers.analyse was not sent to the workers". It ran at 212931b, and it runs if it is in the script.

## Cause

Dask pickles a function in order to name its task, and pickle first looks for it under its qualified name, which starts
with the outer function. The worker's stand-in for the module (`ops/shipping/namespaces.py`) records that look as a
refusal, which stands even if it is caught.

## Fix

None was tried. Refusals outlast a catch so that no fallback can hide one, and the stand-in would have to tell pickle's
look from the user's. To stay clear of it, define the function at the top of its module.

## Cost

None.

## Tests

tests/api/cases_shipping.py: `nested_function_of_a_module_may_use_dask`, which is expected to fail.
