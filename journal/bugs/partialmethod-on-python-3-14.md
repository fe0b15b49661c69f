# On Python 3.14, a `partialmethod` could not be sent

Kind: promise. State: fixed.

Found by running the tests [with no pins](../with-no-pins.md).

## How it showed

After `xr.DataArray.std = functools.partialmethod(...)`, a function that called it raised `TypeError`.

## Cause

That Python's pickle of a `partialmethod` does not load, as its `__new__` needs the function.

## Fix

It is rebuilt from its function and attributes, as a `cached_property` is.

## Tests

`test_each_function_gives_what_it_gives_in_the_script[patches]`, on 3.14.
