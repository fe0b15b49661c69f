# A product with a zero in it is NaN

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

Factors from 1 to 3 after a zero gave NaN. So could `cumprod`, and products by group or over windows.

## Cause

Branches of the tree, or whole shards, overflowed before they met the zero.

## Fix

A product of floats also adds up its factors' logarithms and multiplies their signs, and uses those wherever
the plain product disagrees (`ops/magnitudes.py`). `cumprod` carries each shard's total as a mantissa and an
exponent. `multiply.at` and
`multiply.reduceat` no longer multiply into a copy on each worker.

## Cost

A product of floats takes a logarithm of each factor and three reductions, and is reduced at once instead of
staying partial. `cumprod` along a split dimension may round differently than before.

## Tests

tests/api/cases_values.py: `product_of_ordinary_numbers_stays_zero_after_a_zero`.
tests/api/test_hard_values.py: the first three.
