# A file that was given as bytes took four times its size to open

Kind: promise. State: fixed.

Found by a tester of the last fixes to opening files.

## How it showed

`open_dataset` of 200 MB of `bytes` took 1,001 MB more of the driver's memory, against 219 at e7555b1.

## Cause

`Opened` made the text of whatever xarray had been given, in case it had to name the file in an error.

## Fix

Bytes are called "a file in memory".

## Cost

None.

## Tests

`test_a_file_that_is_given_as_bytes_is_not_spelt_out` in `tests/io/formats/test_opening.py`.
