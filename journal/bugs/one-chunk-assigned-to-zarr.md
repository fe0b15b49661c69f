# `z[...] = x` raises if `x` is exactly one chunk

Kind: promise. State: fixed.

Found by a tester of the connectors.

## How it showed

With zarr 3.1.6, assigning one of our arrays to exactly one chunk of a Zarr array raises `TypeError`. So does `z.append(x)`, which by then has lengthened
the array with fill values. 212931b has it too. With zarr 3.5.0, which Python 3.11 cannot install, the same assignments are right.

## Cause

zarr copies a value into NumPy's buffers chunk by chunk, unless it is one whole chunk. Then it hands the value itself to its codecs.

## What was tried

Five kinds of element and fill value were traced in both versions of the format, to see whether our arrays could give what the codecs ask. They ask for a view
as void, a view as bytes, or in version 2 a `memoryview`, which no class written in Python can give before 3.12.

## Fix

The other way is to wrap `zarr.Array`, which was at first rejected, as Skerry replaced no function of zarr's. [A loss](zarr-assigned-its-own-values.md) then needed that too. The wrapper reads a value that is no larger than a chunk.

## Tests

`tests/io/formats/cases_writes.py`: `exactly_one_chunk_can_be_assigned_to_a_zarr_array`. `tests/io/formats/test_assigning_to_zarr.py`.
