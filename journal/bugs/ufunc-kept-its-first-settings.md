# A foreign ufunc kept the settings of its first call

Kind: wrong. State: fixed.

Found by a reading of every way in which a function reaches the workers.

## Cause

A ufunc such as `scipy.special.gammaln` was captured once for the whole process, so a later `scipy.special.errstate` never reached the workers.

## Fix

It is [captured at each call](../declared-imports.md#cost).

## Tests

`test_a_foreign_ufunc_has_the_settings_of_each_call`, in `tests/api/shipping/test_settings.py`.
