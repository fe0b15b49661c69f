# Arrays, dtypes and weak sets were not the same on a worker

Kind: wrong. State: fixed.

Found by a tester of the core.

## How it showed

Each of these differed inside a function on workers, with no error.

- A masked array that the function held had a full mask, so `mask is np.ma.nomask` was false.
- A dtype that it held, or that of its array, was a copy, so `is` was false.
- A big-endian array had other bytes, if it was strided, masked, of times, or of a subclass such as `memmap`.
- A `WeakSet` was empty.

`dataclasses.MISSING` was a copy too. That had already gone with [the fix to constants](is-on-a-copied-value.md), and now has a test.

## Cause

The pickles of NumPy and cloudpickle do not keep these things. A weak set's members were sent, and then freed, as nothing else held them.

## Fix

The pickler has its own way for each (`ops/shipping/pickling.py` and `views.py`). A weak set holds its members for as long as it lasts on the worker.
A `WeakKeyDictionary`, a `WeakValueDictionary` and a weak reference of the script's cannot be pickled, and were already refused.

An installed package's weak collections are not sent, as most are caches. If one has members, the function is now tried on made-up data, and refused if that shows a difference.
What a sample can miss belongs to [the bug of options](options-set-at-import.md). A subclass that has its own way to be pickled is left to that, and so is an installed package's subclass of `MaskedArray`.

## Cost

A masked array, and such a big-endian one, is copied once more as it is loaded. A trial takes about 0.2 s.

## Tests

`tests/api/test_held_objects.py`. `tests/api/cases_shipping.py`: `members_of_a_packages_weak_collection_are_not_ignored`.
