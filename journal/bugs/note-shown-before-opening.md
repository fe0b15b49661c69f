# A worker took a package's files for open, and added up none of them

Kind: wrong. State: fixed.

Found by the reader who wrote [this review](../readings/openings-and-buffers.md).

## How it showed

A function, or a second module of the package, had `if atlas.path is None: atlas.ensure()`, and then added up something from each of `atlas.files`. The script had called it once.
Workers gave 0. The function was refused if its sample showed that. It was right at 212931b and at e7555b1.

For the same reason, a `close()` that tests the path raised `AttributeError`. So did a thread that was inside the guard when another left it without opening.

## Cause

[The check of openings](option-taken-for-a-note.md) gave a worker the script's path at all times but while a guard that it knew was running. Any other code that tested the path took the files for open.

## Fix

If the script seems to have the default, the note stays empty until it is opened, as it did before, and guards are still checked (`Opening.is_shown` in `ops/shipping/guards.py`).
The function is shown the script's value only if its own code names the note, and names neither the opener nor a guard that returns nothing.

## Cost

Other code that reads such an option before anything is open finds it empty, as it did before the check. That belongs to [the bug of options](options-set-at-import.md),
as does a function that tests the note and then opens only through a guard that returns a value.

## Tests

`tests/api/test_openings.py`: the two that end in `finds_nothing_open`. The `close()` and the threads were checked by hand, before and after.
