# A Numba function uses stale settings

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

Workers took a module's setting from its file, and went on using their first copy after `recompile()`.

## Cause

Numba pickled the function with a pickler of its own, under an id that never changed.

## Fix

It is taken apart and goes through our pickler, under a digest of all that it freezes. If that has changed
since it was compiled or first sent, applying it raises.

That digest missed the signatures and `locals` of a function that it calls, an enumeration of another module, and the constants of an installed package, so a worker used an old copy.
They are in it now, and an installed package's own Numba functions are followed for settings. Numba keeps no note of a module's attribute that it has frozen, so a function
that has one, and that the script has compiled, is [tried on made-up data](options-set-at-import.md).
So is one that calls an installed package's function, which may have frozen that package's constants. If it had signatures, a worker compiled it before a changed constant had arrived,
and otherwise went on using its copy after a second change. Both gave wrong answers, and are now refused, with the gaps of a sample.

## Cost

A generalised ufunc with `cache=True` is compiled once on each worker, where it used to be imported. One that is tried is compiled once more, in each worker's fork.

## Tests

`tests/api/adapters/cases_adapters.py`: `numba_function_sees_a_changed_setting_of_a_module`,
`recompiled_numba_function_takes_effect`. `tests/api/test_shipping.py`: the three tests that name Numba. `tests/api/test_patches_and_aliases.py`.
`tests/api/test_samples.py`: `test_stale_machine_code_is_noticed_though_compiling_it_again_would_agree`.
