# A package's constant that is replaced after Numba froze it

Kind: wrong. State: open.

Found by the tester who wrote [this review](reading-persist-and-kept-tuples.md).

## How it showed

A script called an installed package's `njit` function, and then replaced a global that it reads. The script's function went on using the old value, and a worker used the new one, with no error.
212931b gave the script's answer, as it sent no such global. e7555b1 did so for a named tuple, but not for a number.

## Cause

A worker is given the global before it compiles the function. [The check for that](bug-numba-settings.md) is made only if a Numba function of the user's own calls the package's, and not if plain Python does.

## What is left

All of it. To try every such function on a sample would [refuse sound ones](bug-sample-reads-past-a-table.md) that look their data up in a table. We tried no fix.

## Tests

Expected to fail, in `tests/api/cases_shipping.py`: `constant_that_is_replaced_since_a_packages_numba_function_froze_it_is_noticed`.
