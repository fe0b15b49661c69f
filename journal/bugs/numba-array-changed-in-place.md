# An array that is changed in place after Numba froze it

Kind: wrong. State: fixed.

Found by a tester of the core.

## How it showed

A script compiled a Numba function that refers to `TABLE`, and then ran `TABLE[0] = 5`. The script's function went on using the old values, and the workers used the new ones, with no error. 212931b has this too.

## Cause

[Numba's notes on a compilation](numba-settings.md) hold the very array, so they show its new contents too. A change is seen only if the function was also applied before it.

## Fix

A function that has been compiled with an array is tried on a sample, and is refused if a worker gives another result. That costs the workers one more compilation, and has [the limits of any sample](options-set-at-import.md).

It is not done if a ufunc of `vectorize` or `guvectorize` is involved. We tried that, and two sound ufuncs that look their data up in a table were then refused, since [the made-up data reads past its end](sample-reads-past-a-table.md).
Nor is it done if the function calls a helper of `register_jitable` or `overload`, or a `jitclass`. A worker keeps a helper's machine code, unchecked, and so [refused a sound function](../readings/units-and-tables.md) when it was applied again.
For the same reason a difference counts only if a try with checks of the bounds has ended within its 5 s. A function that is slower to compile goes unchecked.
One with `parallel=True` [was not refused either](../readings/units-and-tables.md).
The frozen values cannot be read back either, since the compiler may fold them into the code.

## Cost

Five `njit` functions with such a table still ran, and took 0.5 to 4 s longer on a busy machine. Each later application pays again: 0.7 s where it took 0.05 s, up to 5 s if the function is slow to compile,
and 5 s if it never ends on some made-up data, as Newton's method may not. One that reads past its table through `flat` is [refused needlessly](sample-reads-past-a-table.md).

## Tests

In `tests/shipping/cases_settings.py`: `array_changed_in_place_since_numba_froze_it_is_noticed`, `table_that_a_registered_helper_reads_is_no_setting` and `table_in_a_function_that_is_slow_to_compile_is_no_setting`.
Expected to fail: `array_changed_in_place_since_a_numba_ufunc_froze_it_is_noticed`.

## How it was closed

The script [compiles the function again, and compares the two programs](../declared-imports.md#numba). The tests are in `tests/api/shipping/test_numba.py`.
