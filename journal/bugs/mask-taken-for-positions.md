# `iloc` took a mask for the positions 0 and 1

Kind: wrong. State: fixed.

Found by the reader who wrote [this review](../readings/group-bys-and-pandas.md).

## How it showed

`table.iloc[mask]` gave the first two rows over and over, if the mask was on a mesh. Following that reader's leads, `table.index[mask]` did so too,
a boolean index took the mask for labels, and `series & x` gave booleans for integers. 212931b does the same.

## Cause

pandas knows only its own masks, NumPy's and lists. It asks any other array for integers, or takes it for a scalar.

## Fix

pandas tells its own arrays by their `_typ`. Ours answer as one of those to its test for a mask, and beside integers in a logical operation. That replaced a refusal in `iloc` alone.

## Cost

None.

## Tests

`tests/api/cases_values.py`: `pandas_does_not_take_a_mask_for_positions` and `pandas_does_not_take_bits_for_truth_values`.
