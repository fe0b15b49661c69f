# Among hundreds of workers, a move sends twice the bytes that it must

Kind: promise. State: open.

## How it showed

In a reading of [the list of promises](../docs/promises.md), whose P62 had gained a note of an exception. An all-to-all of 8 MiB shards on 16 by 32
workers sends 1.97 times the array. At 212931b it sent 511 parts in 512. The values are right, and `explain` counts what is sent.

## Cause

It came with [the fix for the memory of links](bug-memory-for-each-link.md). The pass `hops` sends a small shard by way of a third worker, so that no
worker has links to all the others.

## Fix

None has been tried. Taking `hops` out would break the memory bound (P9), which is the worse bug. Both would hold if a worker sent to its peers
some at a time, and closed those links before it made the next, or if a peer cost under 8 KiB.

## Cost

None.

## Tests

`tests/history/cases_found.py`: `all_to_all_of_512_workers_sends_only_the_bytes_that_they_lack`.
