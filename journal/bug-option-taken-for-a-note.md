# A package's option fell back to its default if its setter made a lock

Kind: wrong. State: partly fixed.

Found by the reader who wrote [this review](reading-notes-of-opening.md).

## How it showed

A package's filter has `setup(order)`, which also makes a lock, and its other method begins with `if self.order is None: self.setup(1)`. The script had called `setup(2)`.
Workers used order 1. The function was refused if its sample showed that, and otherwise gave a wrong answer. It was right at e6a87bc.

## Cause

[An earlier fix](bug-note-of-a-load-is-sent.md) keeps back an attribute that says that something is open, if its value is the package's default. It took any constant of that code for the default,
and the method also multiplied by 2. Nor did it ask whether a worker would ever make the call.

## Fix

The value must be what the guarded call passes, or the default that it leaves, or a constant that is assigned there (`_would_write` in `ops/shipping/guards.py`).
And all code that reads the attribute must come to that call first, on no other condition (`_opens_first`). Otherwise it is sent, as it was at e6a87bc.

A second reader found that with `setup(order=1, retries=3)`, a script's `setup(order=3)` still gave workers order 1. So the value is kept back only if that code offers no other.

The last check of the promises showed that this still guesses. With `setup(retries=3, *, order=1)`, `setup(order=None, retries=3)`, or a guarded `setup(3)` for `retries`, a script's `setup(order=3)`
gives workers order 1, as it did at 212931b. *A fix is left to try:* follow each argument to its attribute, or else keep nothing back, so that such a function raises.

## Cost

A package that reads its path with no such test, or whose opening call has several values, and needs the connection too, raises on a worker again.

## Tests

`tests/api/test_constants.py` ("not taken for a note").
In `tests/api/cases_shipping.py`: `option_that_equals_another_default_of_a_setter_that_makes_a_lock_holds`.
Expected to fail, there too: `option_that_is_only_a_keyword_of_a_setter_that_makes_a_lock_holds`.
