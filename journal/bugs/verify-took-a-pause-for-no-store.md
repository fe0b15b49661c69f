# `skerry store` took a head's pause for a missing store

Kind: promise. State: fixed.

Found by a tester of the operator's tools.

## How it showed

While the head paused for 12 s, `skerry store verify ADDRESS` said that there was no store at that address, and exited with 1. With `--cluster ADDRESS` it passed.

## Cause

To tell an address from a mistyped folder, the command gave the cluster 3 s to answer.

## Fix

A word that is no folder, and that names a host, is a cluster's address. It is then waited for just as with `--cluster`.

## Cost

A host that has no cluster is refused after 15 s, and not after 3.

## Tests

`tests/cluster/cases_heads.py`: `verify_waits_for_a_head_that_pauses`.
`tests/cluster/test_ray.py`: `test_the_tools_of_the_store_wait_for_a_head_that_pauses`.
