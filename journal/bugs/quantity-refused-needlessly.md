# A quantity of the script's own registry is refused, though nothing converts it

Kind: promise. State: open.

Found by the tester who wrote [this review](../readings/units-and-tables.md).

## How it shows

A script defines `Sv` in a registry of its own, and a function divides by `flow.magnitude`. It is refused. So is one that holds a density and has `order="C"`, once xclim has made `C` a temperature in the application registry.
Both ran rightly at e7555b1. The error says what to do.

## Cause

[The check of units](pint-units-changed-meaning.md) cannot tell whether a unit will be converted, or whether a string names one.

## What a fix needs

Leaving it to the sample would give wrong answers wherever none can be taken, which is worse. Arithmetic converts too, so the names in the code do not show that nothing does.

## Tests

`magnitude_of_a_quantity_of_another_registry_can_be_used` in `tests/shipping/cases_settings.py`, which is expected to fail.
