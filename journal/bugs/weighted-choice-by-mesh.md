# A weighted choice depended on the mesh

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## Cause

The rounding of the weights' running sum depended on their shards. 137 of 200,000 draws differed.

## Fix

They are added as integers, as those of `dirichlet` are.

## Tests

`a_weighted_choice_depends_on_the_mesh`.
