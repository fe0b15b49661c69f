# An error that would pass was taken for a lost copy

Kind: wrong. State: fixed.

Found by a tester of the operator's tools.

## How it showed

A bucket answered 503 "Slow Down" for 4 s. `verify` called a whole save `LOST`, for which the advice is `rm --force`. A loaded array that was read in those
seconds raised, and went on raising afterwards.

## Cause

A request to a bucket was tried five times, which took a second or two. And whoever read a chunk took every error but a timeout or a lost connection
for a bad copy, so `ESTALE` or `EIO` from a file server went the same way.

## Fix

A bucket's requests are repeated for 15 s, and it then counts as silent. Only a missing file, a wrong size or a wrong checksum shows that a copy is lost (`may_pass`).
After any other error, `verify` says `NOT ANSWERING` and prints the error, and a read raises `DiskAwayError`, so that the array is tried anew.
Repair still replaces a copy that it cannot read, if there is another.

## Cost

An endpoint where nothing listens takes 15 s to be refused, and a mesh that has loaded from it then takes 20 s to close. A chunk on a bad sector, with no other copy, shows as `NOT ANSWERING` for ever.

## Tests

`tests/io/store/test_surroundings.py`: the tests of a bucket that says "Slow Down", of a chunk that cannot be read, and of an error that passes.
