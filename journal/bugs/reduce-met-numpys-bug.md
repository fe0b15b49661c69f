# `np.power.reduce` along the first axis was wrong

Kind: wrong. State: fixed.

Found by a tester of the core.

## How it showed

It and `np.arctan2.reduce` of floats gave other values than NumPy's.

## Cause

We move the axis to the end. On some processors NumPy 2.4 reduces these two wrongly along the last axis, and rightly along the others. No other ufunc did so, in `float32` or `float64`.

## Fix

Along any other axis they are accumulated, and the last element is taken. Along the last we still give what NumPy gives. The first form of this fix missed integers that are reduced as floats.

## Cost

A temporary as large as each block.

## Tests

`tests/api/test_comparing_with_others.py`: `test_a_reduction_along_the_first_axis_does_not_meet_numpys_bug_along_the_last` and `test_integers_that_are_reduced_as_floats_do_not_meet_that_bug_either`, which can fail only on such a processor.
