# Among hundreds of workers, a move sent twice the bytes that it must

Kind: promise. State: fixed.

Found by one of those who [checked the promises](../promise-checks.md).

## How it showed

In a reading of [the list of promises](../../tests/history/promises.md), whose P62 had gained a note of an exception. An all-to-all of 8 MiB shards on 16 by 32
workers sent 1.97 times the array. At 212931b it sent 511 parts in 512. The values were right.

## Cause

It came with [the fix for the memory of links](memory-for-each-link.md). The pass `hops` sent a small shard by way of a third worker, so that no
worker had links to all the others.

## Fix

`hops` is gone, and the memory of links is bounded [in another way](memory-for-each-link.md).

## Cost

That entry has it.

## Tests

`tests/history/cases_all_to_all.py`: `all_to_all_of_512_workers_sends_only_the_bytes_that_they_lack`.
