# With flox, `any` and `all` counted NaN towards `min_count`

Kind: wrong. State: fixed.

Found by the tester who wrote [this review](../readings/formulas-and-loops.md).

## How it showed

`x.resample(t="2D").all()` gave 1.0 for two days of NaN, and `any` gave 0.0. flox gives NaN for both. Of complex numbers, `all` raised.

## Cause

`any` turned floats into booleans before they were counted, and neither had a result for a group of NaNs.

## Fix

The numbers are counted apart from the flags. One difference was left, and is [now fixed](truth-of-empty-groups.md): with `min_count=0`, a group with no members gets `fill_value`, where the default engine here ignored that. With no `fill_value`, `all` of such a group is false, where that engine has true.

## Tests

`tests/compat/test_flox.py`: `test_a_group_with_too_few_numbers_is_neither_true_nor_false`.
