# Minimum, maximum and rank filters near land depended on the mesh

Kind: wrong. State: fixed.

Found by the first fresh test of `skerry.scipy`. The page on SciPy had called it a limit.

## Cause

For a full, flat window SciPy keeps a queue of candidates along each line. A NaN is a barrier in it, and a later element can clear
a better one behind that barrier. So even a window with no NaN depends on where the line began, and no halo is deep enough. The
ranks of a 1-D array use a heap with the same fault. Every other window is searched afresh, and was already SciPy's.

## Fix

Floats with gaps take whole lines, one axis after another. Openings, top hats and the first and last ranks are composed from those.

- NaN wherever the window has one would be well defined and keep the halos, but would change what a small script got before.
- The first fix never asked if there were gaps, which costs a pass and a wait. But a dry run at 3 TB on 16 x 32 workers moved 0.94 of
  the array for a 5 x 5 maximum, and for a 3-D opening moved 5.8 times it and spilled twice it. So the data is asked if a filtered
  axis is split, or too long to hold. With gaps, such a long line is refused.
- Whole maps in one call would pass the longest line at 1/12 degree, and a 3-D window would not be spread at all.

The random calls also crashed SciPy 1.17 by itself. Its 1-D ranks write the input's dtype into an `output` of another, past its end if
that is narrower. We give it no `output` there, and convert afterwards.

## Cost

With gaps, those moves. Without, one more pass. A dry run assumes gaps. Integers and other footprints are as they were.

## Tests

`tests/scipy/test_ndimage.py`: `test_running_extremes_and_ranks_remember_land`,
`test_the_ranks_of_a_series_in_another_dtype`.
