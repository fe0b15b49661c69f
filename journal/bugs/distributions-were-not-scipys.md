# Our distributions were not SciPy's

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

`norm().rvs(1000)` gave one number near 1000, a `random_state` was ignored, and `stats.fit` refused `stats.norm`.

## Cause

The wrapper kept the parameters itself, and took having none for not being frozen.

## Fix

It now keeps only SciPy's object, frozen or not, and hands on its attributes, class and equality. A subclass was weighed, but SciPy's `fit` calls `super(type(self), self)`, which would never end.

## Cost

To freeze a distribution takes as long as in SciPy.

## Tests

`a_distribution_frozen_with_no_parameters_is_not_frozen`, `a_setting_of_a_distribution_is_ignored`, `scipys_functions_refuse_our_distributions`, `tests/scipy/test_stand_ins.py`.
