# `hfft` and `irfft` of empty lines gave leftover memory

Kind: wrong. State: fixed.

Found by the tester who wrote [this review](../readings/formulas-and-loops.md).

## How it showed

`np.fft.hfft(x, 7, 0)` of a 0x5 array gave numbers such as 2e29, and other bits the next time. Padding should give zeros.

## Cause

NumPy's loop seems to read each line's first element, even if there is none.

## Fix

An empty line is padded with one zero before it is transformed.

## Tests

`tests/ops/test_fourier.py`: `test_lines_of_no_elements_are_padded_with_zeros`.
