# Terms were added before they were promoted

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

`xr.dot` of two masks and a sparse table counted each cell once. Repeated entries of a `coo` matrix wrapped round, as did products of integers by bins. `mean(dtype="float64")` by group had seven right digits.

## Cause

Each step worked in the dtype of its own operands, and the result was widened afterwards.

## Fix

Each finds the result's dtype first, and works in that.

## Cost

Wider terms.

## Tests

`einsum_with_a_sparse_operand_adds_the_others_in_their_own_dtype`, `repeated_entries_of_a_sparse_matrix_are_added_in_its_own_dtype`, `mean_by_group_ignores_its_dtype`, `product_of_integers_by_group_wraps_where_flox_uses_floats`, `tests/scipy/test_stand_ins.py`, `tests/integrations/test_as_numpy_holds_it.py`.
