# `watershed_ift` left its `output=` empty

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed

An array of ours that was given as `output` stayed zero, with no error.

## Cause

SciPy ignores an output that is not NumPy's, and the function was not in our table.

## Fix

It is run in the script and its output is copied back, as for the distance transforms.
The twelve other such functions of `ndimage` were tried. `zoom` by 1 had the same fault, and is mended so too. The rest raise.

## Tests

`output_of_a_watershed_is_filled`.
