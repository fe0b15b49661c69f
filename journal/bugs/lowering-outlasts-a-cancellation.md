# A cancelled worker went on lowering a huge stage

Kind: hang. State: fixed.

Found by `test_a_cancelled_stage_stops_all_of_its_threads`, which failed once on a crowded machine.

## How it showed

The worker did not stop within 10 s, and was replaced. No answer was wrong.

## Cause

This is the likely one, as the failure did not recur. The stage has 8 million tiles, and lowering it touches 850 MB of fresh pages.
That usually takes 0.4 s, but fresh pages were many times slower on that machine at times. It had no cancellation point.

## Fix

Lowering ahead of a batch is given up once the batch is cancelled. It looks at each span, and before each trial of a number of parts.
Cancelled early, the worker then peaked at 200 and 610 MB in two runs. One trial still runs to its end, and the tables are as large as before.

## Tests

`tests/worker/test_forms.py`: `test_lowering_can_be_given_up_and_begun_again`.
