# Three filters had too short a halo

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

`gaussian_gradient_magnitude` and `gaussian_laplace` with `axes`, and `binary_hit_or_miss` with only `structure2`, differed at the edges of shards.

## Cause

The reach was deduced from `axes`, but each term of those two is a filter with settings for every axis. A default structure counted only if no other was given.

## Fix

The reach is worked out for every dimension, and the default structure counts.

## Cost

None but the halos.

## Tests

`gradient_magnitude_over_some_axes_depends_on_the_shards`, `gaussian_laplace_pairs_its_radii_with_the_wrong_axes`, `hit_or_miss_has_no_halo_for_its_default_structure`, `tests/scipy/test_parameters.py`.
