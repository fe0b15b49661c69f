# `skerry store` said that there was no store while the head paused

Kind: promise. State: fixed.

Found by a tester of the operator's tools.

## How it showed

While the head paused for 12 s, `skerry store verify ADDRESS` said "there is no store at" that address, and exited with 1.
With `--cluster ADDRESS` it waited, and passed.

## Cause

To tell an address from a mistyped folder, the command gave the cluster 3 s, and took any failure for no cluster.

## Fix

If a node answers without a head, or a call to one times out, the command goes on as it does with `--cluster`.

## Cost

A wrong address whose calls are dropped, and not refused, takes longer to be reported.

## Tests

`tests/cluster/test_ray.py`: `test_the_tools_of_the_store_wait_for_a_head_that_pauses`.
