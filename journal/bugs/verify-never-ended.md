# `skerry store verify` never ended beside a job that saved often

Kind: hang. State: fixed.

Found by a tester of the operator's tools.

## How it showed

Twelve workers saved one name to a slow bucket every 4 s. `verify` had printed nothing after 120 s, and ended only after the job did.

## Cause

Whenever the version that it was reading had gone, it began again with the new one, with no bound.

## Fix

Once a name has been saved over under it, it pins the new version, as a load does, and reads that to the end. If the store takes no pins from whoever runs it,
it says `NOT CHECKED` after three tries, and goes on to the next name.

## Cost

While such a version is being read, it takes room beside the newer ones.

## Tests

`tests/io/store/test_surroundings.py`: `test_verify_ends_beside_a_job_that_saves_faster`.
