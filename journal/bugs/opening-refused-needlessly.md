# A package that notes when it opened is refused

Kind: promise. State: fixed.

Found by the reader who wrote [this review](../readings/openings-and-buffers.md).

## How it showed

A package's guard opens its default database, and notes the time, which other code reads. The script had called it once. The function was refused, as a worker "comes to another `since`".
So was one that asks a loader for two packaged files in turn, by names from which it makes the paths. Both ran at 212931b and at e7555b1.

## Cause

[The check of openings](option-taken-for-a-note.md) takes any value that differs from the script's for a lost option.

## Fix

None. Nothing in a value says whether it is an option, and to let it pass brings back the wrong answers that the check prevents.

## Cost

None.

## Tests

`tests/api/cases_shipping.py`: `package_that_notes_when_it_opened_runs_on_a_worker`, which is expected to fail.

## How it was closed

[A package's state is no longer copied](../declared-imports.md). An undeclared package is refused, and a declared one gets its state from `setup`. The scenarios are now in `tests/api/shipping/states_of_packages.py`.
