# One failed import had every later function refused

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

Each raised that it could not be pickled.

## Cause

A namespace package that has lost its parent raises when its `__path__` is read.

## Fix

Such a package has no folders.

## Tests

`a_failed_import_has_every_later_function_refused`.
