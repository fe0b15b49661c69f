# Every worker draws the same random numbers

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

Only a quarter of the numbers differed, if a function drew from a generator of an imported module, from
Python's own generator, or spawned from a `SeedSequence`.

## Cause

Only the generators that had been pickled, and NumPy's global one, were watched.

## Fix

`Draws` also watches sequences of seeds, iterators, whatever of the kind an imported module holds, and
Python's generator unless the function seeds it first.

## Cost

Those draws are refused.

## Tests

`tests/api/adapters/cases_adapters.py`: `generator_of_an_imported_module_is_not_repeated`,
`draws_from_pythons_own_generator_are_refused_or_right`. `tests/api/cases_values.py`:
`seeds_spawned_inside_a_function_are_not_repeated`. `tests/api/test_shipping.py`:
`test_draws_from_an_imported_module_are_refused`.
