# Trying the fixes to named tuples and to packages' loaders

We read those fixes, and ran about 110 small packages on a worker, with the fixes, just before them, at e7555b1 and at 212931b. Each function was compared with the script's own answer.

## What broke

| | |
|---|---|
| A named tuple, a range or a timestamp that says what a package has opened was sent, and the worker used its old connection | [Fixed](../bugs/named-tuple-not-sent.md) |
| A new tuple lost its tie to a dict, its identity, or an attribute that cannot be sent | [Fixed](../bugs/named-tuple-not-sent.md) |
| An option that was set to a constant of another module's class failed a test by `is` | [Fixed](../bugs/named-tuple-not-sent.md) |
| A state with a setter was sent as "open" if a getter, an inner function or a base class assigned it | [Fixed](../bugs/packaged-file-undoes-an-option.md) |
| Copies of plain and named tuples lose other ties | [Partly fixed](../bugs/copied-state-loses-its-ties.md) |
| A loader with `self.time = given or time.time()` is refused | [Open](../bugs/opening-refused-needlessly.md) |

We left the last alone, since the same reading of the code takes `self.scale = scale or 1` for a reset, which it is.

## What held

With the mends, 63 of 64 functions that use real packages gave the script's answer, and none took over 1.3 s longer than at e7555b1. The other holds a registry of Pint's, which e7555b1 cannot pickle either.
`_values_assigned` raised for none of about 1,500 functions of the standard library, on each of Python 3.11, 3.12 and 3.13.

## Leads

These were wrong at e7555b1 too. [A later reading](persist-and-kept-tuples.md) gave each an expected failure.

- A list of named tuples that the script has reversed keeps the worker's order. An option that is set to a constant `slice` fails a test by `is`.
- A number that says "open" is sent if only a getter or another module's class assigns it, and the worker then raises. 212931b ran that.
