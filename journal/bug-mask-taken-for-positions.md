# `iloc` took a mask for the positions 0 and 1

Kind: wrong. State: fixed.

Found by the reader who wrote [this review](reading-group-bys-and-pandas.md).

## How it showed

`table.iloc[mask]` gave the first two rows over and over, if the mask was on a mesh. 212931b does the same.

## Cause

pandas knows only its own masks, NumPy's and lists. It asks any other array for integers.

## Fix

That request is refused within `iloc`, with the advice to pass `to_numpy()`.

## Cost

None.

## Tests

`tests/api/cases_values.py`: `pandas_does_not_take_a_mask_for_positions`.
