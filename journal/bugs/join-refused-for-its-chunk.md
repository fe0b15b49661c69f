# A join of files is refused for a chunk of our own choosing

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

Two files can each be summed under a limit of 4 MiB, and their `concat` is refused.

## Cause

The join has a common chunk of up to 16 MiB whatever the limit, and needed three as buffers.

## Fix

It keeps that chunk, and so its layout and its bits, but decodes it by each file's own chunks. And a read whose result is on disk no longer counts the
block that lies in that result.

## Cost

One more copy of each block. Summing two files of 120 MB with unlike chunks took 0.36 s against 0.24, once each.

## Tests

`tests/plan/cases_bounds.py`: `a_join_of_files_is_refused_for_a_chunk_of_our_own`.
