# An array that is changed in place after Numba froze it

Kind: wrong. State: partly fixed.

Found by a tester of the core.

## How it showed

A script compiled a Numba function that refers to `TABLE`, and then ran `TABLE[0] = 5`. The script's function went on using the old values, and the workers used the new ones, with no error. 212931b has this too.

## Cause

[Numba's notes on a compilation](bug-numba-settings.md) hold the very array, so they show its new contents too. A change is seen only if the function was also applied before it.

## Fix

A function that has been compiled with an array is tried on a sample, and is refused if a worker gives another result. That costs the workers one more compilation, and has [the limits of any sample](bug-options-set-at-import.md).

It is not done if a ufunc of `vectorize` or `guvectorize` is involved. We tried that, and two sound ufuncs that look their data up in a table were then refused, since [the made-up data reads past its end](bug-sample-reads-past-a-table.md).
The frozen values cannot be read back either, since the compiler may fold them into the code.

## Cost

Five `njit` functions with such a table still ran, and took 0.5 to 4 s longer on a busy machine. One that reads past its table for made-up data, and takes over 5 s to compile with checks of its bounds, could be refused needlessly.

## Tests

In `tests/api/cases_shipping.py`: `array_changed_in_place_since_numba_froze_it_is_noticed`.
Expected to fail: `array_changed_in_place_since_a_numba_ufunc_froze_it_is_noticed`.
