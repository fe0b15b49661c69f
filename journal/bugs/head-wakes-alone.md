# A head that woke alone ended the meshes of the cluster that had replaced it

Kind: crash. State: fixed.

Found by the outside check of 212931b.

## How it showed

The head was paused until the other two machines had re-formed. When it woke, they gave way to it.

## Cause

Each follower's last call was still in a socket. The head noted those as new, and so counted
followers that had left.

## Fix

A node ignores a call whose caller has hung up.

## Cost

None.

## Tests

`tests/cluster/cases_clusters.py`: `head_that_wakes_alone_gives_way_to_the_cluster`.
