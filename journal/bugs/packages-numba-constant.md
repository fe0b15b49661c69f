# A package's constant that is replaced after Numba froze it

Kind: wrong. State: fixed.

Found by the tester who wrote [this review](../readings/persist-and-kept-tuples.md).

## How it showed

A script called an installed package's `njit` function, and then replaced a global that it reads. The script's function went on using the old value, and a worker used the new one, with no error.
212931b gave the script's answer, as it sent no such global. e7555b1 did so for a named tuple, but not for a number.

## Cause

A worker is given the global before it compiles the function. [The check for that](numba-settings.md) is made only if a Numba function of the user's own calls the package's, and not if plain Python does.

## Fix

A function is tried on a sample if it reaches a package's compiled function, and Numba's notes show that this froze a global which has since been replaced (`may_be_stale` in `ops/shipping/compiled.py`).
Numba keeps no note of another module's data, as in `constants.G`. A function that reads any is tried in any case, unless one of the compiled functions that it reaches has frozen an array.
At first only an array in the same compiled function counted. That refused one which looked its data up in a table, and had a helper multiply by `constants.G`.

## What is left

The sample has [the limits of any sample](options-set-at-import.md). A refusal without one would stop work that is right, as a worker may have compiled the function earlier, at its import or from Numba's cache.
A function that takes over 5 s to compile is let pass. With six scripts to a core, even the tests' small ones were, in 12 runs of 12.
An array that is changed in place is not tried, and nor is another module's number beside an array. That would [refuse sound functions](sample-reads-past-a-table.md) that look their data up in a table.

## Cost

Such a function is tried on a sample at each application. One that reads another module's number, and indexes a table that it is passed or makes, [may be refused](sample-reads-past-a-table.md) for reading past its end.

## Tests

In `tests/api/cases_shipping.py`: `constant_that_is_replaced_since_a_packages_numba_function_froze_it_is_noticed`, `other_modules_number_that_a_packages_numba_function_froze_is_noticed`, `table_that_a_packages_numba_function_reads_is_no_setting` and `table_beside_a_helper_that_reads_another_modules_number_is_no_setting`.
Expected to fail: `frozen_constant_that_matters_only_to_real_data_is_noticed`.

## How it was closed

[A package's state is no longer copied](../declared-imports.md). An undeclared package is refused, and a declared one gets its state from `setup`. The scenarios are now in `tests/api/shipping/states_of_packages.py`.
