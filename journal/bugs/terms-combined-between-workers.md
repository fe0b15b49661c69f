# A partial could have two values, and a maximum the wrong zero

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

`p[k]` of a complex product along a split axis differed in its last bits from the same element of `p.to_numpy()`. The maximum of `0.0`
and `-0.0` was whichever the last worker held.

## Cause

Workers' terms were combined by the plain ufunc, which rounds a complex product, and breaks ties, by the length of its operands or their order.

## Fix

`trees.fold` combines terms for the tree, the exchange and `local_map`'s collectives, by the rules that hold within a shard. A single NaN
keeps its bits, so that moving an array through a partial still changes none.

## Cost

One more pass over each term of floats that arrives, and up to four if it has NaNs or a maximum meets zeros. The last bits of a complex product across workers change.

## Tests

`tests/driver/cases_core.py`: `a_partial_product_of_complex_numbers_has_two_values`, `a_maximum_across_workers_takes_the_wrong_zero`.
`tests/api/test_partials.py`: `test_zeros_and_nans_of_both_signs_give_one_value_however_it_is_read`, `test_a_nan_keeps_its_sign_through_a_partial`.
