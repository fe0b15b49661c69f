# A trial overrules the floats that were rightly stated for a package's function

Kind: promise. State: open.

Found by a model tester of [the change that caused it](masks-became-floats.md). It ran at bb67c6d8.

## How it shows, and why

`xr.apply_ufunc(scipy.stats.rankdata, ..., kwargs={"method": "min"}, output_dtypes=[float])` raises on data with a NaN, and advises stating the floats that were stated. The function returns integers unless it meets a NaN, and a trial's dtype is preferred to the one that is stated for an installed function.

## What has been weighed

Packages state floats for masks and counts, and their users cannot mend that. Nothing tells such a statement from a user's true one, short of reading the caller's frame. A function of the user's own that calls `rankdata` and casts its result is not tried, and works.

## Tests

`a_trial_does_not_turn_stated_floats_into_integers`, in `tests/integrations/cases_shown_blocks.py`.
