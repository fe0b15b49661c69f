# A throttled worker is taken for a stopped one

Kind: crash. State: fixed.

Found by [a check of the promises](../promise-checks.md), with seed 12108. It was there at 1df7273.

## How it showed

A worker that was slowed by short stops failed its mesh with "has been stopped for 15 s", though it kept finishing batches.

## Cause

Its agent looked once a second, and found it stopped each time.

## Fix

It counts as stopped only while the kernel's count of its context switches stays the same.

## Cost

One more small file is read each second, for a stopped worker only.

## Tests

`tests/cluster/test_pace.py`.
