# A save committed a manifest that no load accepts

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

A save of `timedelta64[1000000000ns]` returned, replaced the old version, and could not be loaded.

## Cause

Readers allowed nine digits, and the writer checked nothing.

## Fix

Ten are allowed, and every manifest is decoded before it is offered.

## Cost

The driver decodes each manifest once.

## Tests

- `tests/io/store/cases_commits.py`: `save_commits_a_manifest_that_no_load_accepts`
