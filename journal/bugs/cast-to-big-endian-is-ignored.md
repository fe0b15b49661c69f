# A cast to big-endian was ignored

Kind: wrong. State: fixed.

Found by a model tester of the connectors.

## How it showed

`field.astype(">f4").values.tofile(path)` wrote little-endian bytes.

## Cause

Values have only the native byte order, and nothing remembered that another had been asked for.

## Fix

The array remembers it, as it does a dtype's metadata, and swaps the bytes as they are read. Inside an operation its dtype is the native one, so no plan sees the other.
A refusal would have stopped the readers and writers that cast on their way.

## Cost

A second copy of such an array in the script, as it is read. It cannot be viewed as another dtype. Files still open in native order, and functions get and give native blocks.

## Tests

In `tests/api/cases_dtypes.py`: `a_field_that_is_cast_to_big_endian_is_written_so_or_refused`. The siblings are in `tests/api/test_byte_order.py`.
