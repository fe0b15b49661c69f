# A write through a reshape of one element never ended

Kind: hang. State: fixed.

Found by the tester who wrote [this review](../readings/formulas-and-loops.md).

## How it showed

After `x[3:4].reshape(1, 1)[:, :] = 5`, the driver spun for ever.

## Cause

`box_before` took it that the array had two or more elements, and its caller did not check. The search for runs of dimensions passes over those of length 1, so it found no end.

## Fix

One element is its own box.

## Tests

`tests/api/test_views.py`: the script with `reshape(1, 1)`.
