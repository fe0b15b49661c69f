# Minimum, maximum and rank filters near land depended on the mesh

Kind: wrong. State: fixed.

Found by the first fresh test of `skerry.scipy`. The page on SciPy had called it a limit.

## Cause

For a full, flat window SciPy keeps a queue of candidates along each line. A NaN is a barrier in it, and a later element can clear
a better one behind that barrier. So even a window with no NaN depends on where the line began, and no halo is deep enough. The
ranks of a 1-D array use a heap with the same fault. Every other window is searched afresh, and was already SciPy's.

## Fix

Floats take whole lines, one axis after another. Openings, top hats and the first and last ranks are composed from those.

- NaN wherever the window has one would be well defined and keep the halos, but would change what a small script got before.
- Asking whether there are gaps costs a pass and a wait, and ocean data nearly always has them. It is asked only if a line is too
  long to hold. With gaps, such a line is refused.
- Whole maps in one call would pass the longest line at 1/12 degree, and a 3-D window would not be spread at all.

## Cost

An all-to-all for each filtered axis that is split, as for `uniform_filter`. Integers and other footprints keep their halos.

## Tests

`tests/scipy/test_ndimage.py`: `test_running_extremes_and_ranks_remember_land`.
