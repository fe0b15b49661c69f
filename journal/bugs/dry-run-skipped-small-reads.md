# A dry run skipped reads that end a batch

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

With a histogram it predicted half the peak.

## Cause

The dry branch only left the read out.

## Fix

`read_or_assume` counts the read and ends the batch. The search for NaN uses it too, and marks what follows as a bound.

## Tests

`a_dry_run_with_a_histogram_predicts_half_the_peak`.
