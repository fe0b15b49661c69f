# Bits depend on the collector, the mesh or fusion

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

A sum depended on when a view's base was collected, and so did a complex product of a transpose that had been written to. Three diagonals added up to 0 for 1. `dirichlet` and
`multivariate_normal` differed between meshes. A fused `where` rounded a huge integer twice.

## Cause

A written view got its root's layout only while the root lived. A product packed its operand by whether the last step was a transpose. A diagonal stayed partial, so additions were
reordered. The draws had a sum or a matrix product in them. A loop's constant went through a double.

## Fix

A view keeps its layout until its root moves, which is noted at the write so that no read can matter. After a write, no view counts as transposed. A diagonal is reduced at once. `dirichlet` adds integers, and
`multivariate_normal` adds in one order. Such a `where` is left to NumPy. A complex product by
group always takes NumPy's loop for single elements, where the width of a tile used to choose.

## Cost

`trace` sends the diagonal and not one number. `multivariate_normal` does not use BLAS. Both draws have other
last bits than before.

## Tests

tests/api/cases_values.py: `bits_do_not_depend_on_the_garbage_collector`, `adding_diagonals_is_exact`,
`dirichlet_is_the_same_on_every_mesh`. tests/api/test_hard_values.py: the tests on a view's layout, on a product's bits, on `where`
and on correlated draws.
