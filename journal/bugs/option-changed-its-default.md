# Setting a package's option changed its default on workers

Kind: wrong. State: fixed.

Found by a tester of [the mends to constants](../readings/constants-and-singletons.md).

## How it showed

A package had `AUTO = [1]` and `mode = AUTO`, and the script called `set_mode([5])`. On a worker `AUTO` was then `[5]` too, and a function gave 52 for 11, with no error.

## Cause

A worker changes a collection where it is, as other modules may hold it too. On the worker the option and the constant were still one list.

## Fix

Each collection among the settings goes with the names of the constant collections that the function reaches, and says which of them it is on the driver. If a worker has another of those in its place,
the place is given a new collection, and the constant is left alone (`_of_value` in `ops/shipping/settings.py`). A constant is a global that its module's code never assigns to.

## Cost

The names of those constants go with each function.

## Tests

`tests/api/test_constants.py` ("has left its default").
