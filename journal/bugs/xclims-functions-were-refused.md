# Two of xclim's functions were refused

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

`ensemble_percentiles` of integers raised about a dtype, and `find_events` about made-up data.

## Cause

A trial's dtype was preferred to a stated integer one only for functions that keep their chunks. And a made-up line has an event on every day.

## Fix

It is preferred for both kinds. If only dtypes are wanted and a whole line raises, one element is tried, as Dask does.

## Cost

An error that only a longer line causes may come at the read, and not at the call.

## Tests

`xclims_percentiles_of_an_ensemble_of_counts_raise`, `xclims_find_events_fails_on_made_up_data`.
