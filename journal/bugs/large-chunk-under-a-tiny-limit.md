# A large chunk is refused under a tiny limit

Kind: promise. State: open.

Found by the reader who wrote [this review](../readings/limit-design.md).

## How it showed

With spill on and a limit of 4 MiB, a file whose chunks have 16 MiB cannot be read. It is refused beforehand, and nothing is harmed. The threshold is 12 MiB,
or 8 if only a thin slice is wanted, as in random program 57100126.

## Cause

A chunk is in memory twice as it is decoded, in buffers that the codecs make for themselves. Those cannot be spilled, and may pass a limit by only 24 MiB.

## Fix

None. For a thin slice, three chunks are still counted, since a codec with several filters may really take them. A fix
would take decoding a part of a chunk at a time, which Zarr's and HDF5's codecs do not offer. Letting it run would break the limit instead.

## Cost

None.

## Tests

`tests/plan/cases_bounds.py`: `a_large_chunk_is_refused_under_a_tiny_limit`, which is expected to fail.
