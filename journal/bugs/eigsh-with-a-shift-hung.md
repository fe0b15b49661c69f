# `eigsh` with a shift took minutes, and failed

Kind: hang. State: fixed.

Found by a model tester.

## How it showed

A matrix of 100 by 100 had no answer in a minute.

## Cause

SciPy was given only the matrix's products, so it inverted it by GMRES.

## Fix

A matrix that SciPy must factorise is read.

## Cost

Above 64 MiB that is refused, with advice to give `OPinv` or `Minv`.

## Tests

`eigsh_with_a_shift_takes_minutes_and_then_fails`, `tests/scipy/test_parameters.py`.
