# Ctrl-C at the last moment of opening a mesh leaves its workers running

Kind: promise. State: open.

Found by [the long forms of the tests](../long-forms-after-the-fixes.md). 1df7273 leaves none at that moment.

## Cause

`Mesh.__init__` calls `_resume` after the `try` that ends the workers, and `_resume` has its own only a few lines in. The sweep reported a second fault, which was not looked at.

## The likely fix

Call it within the first `try`, and close the mesh there if it has opened. This was found after the last check of the promises, so the library was left as it had been checked.

## Tests

`tests/driver/recovery/cases_sweeps.py`: `signal_at_every_moment_of_opening_a_mesh`.
