# A Pint unit had another meaning on the workers

Kind: wrong. State: fixed.

Found by a tester of the core.

## How it showed

A script defined `Sv` as the sverdrup. On the workers it was still the sievert, so a function's result was a million times too small, with no error.
`default_system = "cgs"` was lost too, and a held quantity of the script's own registry took the stock meaning of its unit. 212931b has all three.

## Cause

Only units with new names were sent, and a worker kept any definition that it had. A quantity is pickled with the bare names of its units.
Pint was [not tried on a sample](epoch-not-sent.md) either.

## Fix

`ops/shipping/pint_units.py` sends every definition and setting in which the application registry differs from a new one, and they hold while the function runs.
If the script has defined any unit, Pint's caches go too, as Pint does not empty them when a unit is defined again.

A function that holds a quantity or a unit of another registry is refused if that registry gives another meaning to one of those units, or to one that the function's strings name.
The error says to make it the application registry.

Prefixes, contexts and systems that the script has added or enabled are not sent. A conversion that needs one raises on the worker, and any other difference is left to
the sample, with [its limits](options-set-at-import.md).

## Cost

That of the sample, and the caches' bytes with each such function.

## Tests

In `tests/shipping/cases_settings.py`: `pint_units_mean_what_the_script_has_last_defined`, `pints_default_system_holds` and
`quantity_of_another_registry_is_refused_only_if_its_meaning_would_change`.
