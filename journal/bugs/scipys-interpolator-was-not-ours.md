# SciPy's `RegularGridInterpolator` was no instance of `skerry.scipy`'s

Kind: wrong. State: fixed.

Found by a model tester, as a lead.

## How it showed

`isinstance` was false. At 444eece it was true.

## Cause

[A fix](grid-interpolator-keeps-our-array.md) made ours a subclass.

## Fix

Ours counts SciPy's objects as its own. A user's subclass does not.

## Cost

None.

## Tests

In `tests/api/cases_beside_other_packages.py`: `scipys_grid_interpolator_is_an_instance_of_ours`.
