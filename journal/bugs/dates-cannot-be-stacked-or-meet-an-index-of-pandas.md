# Dates cannot be stacked or meet an index of pandas

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P159: dates and durations take arithmetic and joining. Anything else raises `TypeError`.

Plain use. `t + TimedeltaIndex` raises `RecursionError`, and `t - DatetimeIndex` raises
`AttributeError`. `hstack`, `vstack`, `append`, `sk.array` and `//=` raise `TypeError`.

Cause: the operators leave pandas's indexes to pandas, which takes our array for one of its own.
`_HANDLERS` in api/times.py has only `concat` and `stack`, and `TimeArray` has only four of the
in-place operators. The control uses NumPy's array.

## Fix

The stacking functions, `append`, `insert`, `array`, `//=` and `%=` take times. pandas's operators now read an array of our times where they unpack their operand, so the result is the one that pandas gives for NumPy's.

## Cost

One more patch of pandas.

## Side effects

The changes to `api/times.py` at first refused two calls that had worked: `np.insert` of a duration into integers, and a list of integers as `where=` with a NumPy `out`. Both are cast as NumPy casts them.

## Tests

`tests/api/cases_numpys_ways.py`: `dates_cannot_be_stacked_or_meet_an_index_of_pandas`. The siblings are in `tests/api/test_numpys_ways.py`.
