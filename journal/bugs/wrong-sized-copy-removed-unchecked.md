# Repair removed a copy of the wrong size without reading the others

Kind: lost. State: fixed.

Found by a model developer, by reading.

## How it showed

A third copy had grown by some bytes, and the other two were damaged but had their size. A pass in the background deleted the only one that still had the data.

## Cause

That pass goes by sizes, and so took the other two for sound.

## Fix

It reads the other copies of just those files before it removes one.

## Cost

A read of each such file's copies.

## Tests

`tests/io/store/test_risks.py`: `test_a_copy_of_the_wrong_size_goes_only_once_the_others_have_been_read`
