# A package's option fell back to its default if its setter made a lock

Kind: wrong. State: fixed.

Found by the reader who wrote [this review](../readings/notes-of-opening.md).

## How it showed

A package's filter has `setup(order)`, which also makes a lock, and its other method begins with `if self.order is None: self.setup(1)`. The script had called `setup(2)`.
Workers used order 1. The function was refused if its sample showed that, and otherwise gave a wrong answer. It was right at e6a87bc.

## Cause

[An earlier fix](note-of-a-load-is-sent.md) keeps back an attribute that says that something is open, if its value is the package's default. It took any constant of that code for the default,
and the method also multiplied by 2. Nor did it ask whether a worker would ever make the call.

## Fix

Three mends tried to read the default from the code, and each left a hole. With `setup(retries=3, *, order=1)`, `setup(order=None, retries=3)`, or a guarded `setup(3)` for `retries`,
a script's `setup(order=3)` still gave workers order 1, as it did at 212931b. So did a second file that comes with the package, as paths into an installation were never sent.

Now a worker checks the outcome (`ops/shipping/openings.py`). It is sent the attribute, like any other setting. The attribute is [empty at least while](note-shown-before-opening.md)
the code that tests it runs, so that this makes its lock or its connection. Then the attribute must have the script's value again, and so must all the plain values beside it that the opening assigns to.
If not, the function is refused, and the worker is left with nothing open. A value that the function itself has asked for, as by `load(other)`, is let pass.

The code is still read, but only to choose between that and simply sending the value (`Notes.of_opening` in `ops/shipping/guards.py`). A wrong choice now ends in an error.
We did not take that reading out. To send every such value would make each lazy loader raise. To have workers always open would refuse an option whose lock they never use, which works today.

A choice that shows only inside the connection, such as a timeout or a row that the script has added, is in no attribute that could be compared. That, a worker that already has another file open,
and a packaged file whose path is also read or compared in other ways, so that it is neither sent nor checked, belong to [the bug of options](options-set-at-import.md).

## Cost

Such a function is refused where it used to be wrong. Until a worker has opened, the package's testing function is wrapped.
A function is refused needlessly if the package changes one of those values again straight after opening, or if it asks that code for another path, which the package then rewrites.
A function that itself tests the attribute, and names no setter that opens, is shown the script's value. It then fails if it uses the connection before the package's own test has run.

## Tests

`tests/api/test_openings.py`, and `tests/api/test_constants.py` ("not taken for a note").
In `tests/api/cases_shipping.py`: `option_that_equals_another_default_of_a_setter_that_makes_a_lock_holds` and `option_that_is_only_a_keyword_of_a_setter_that_makes_a_lock_holds`.
