# A machine with another commit of Skerry joins the mesh

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

A node whose copy differed by one line took part, and four ones added up to five.

## Cause

Only `__version__` was compared, which has been the same in every commit.

## Fix

The version that is compared includes a digest of the package's source, taken at import.
Each agent compares its own too, which covers an upgrade under a driver that is still running.

## Cost

Each process reads the package's source once as it starts. Every machine of a cluster, and every `skerry
node`, must now have exactly the driver's code.

## Tests

`tests/cluster/cases_clusters.py`: `machine_with_another_commit_of_skerry_is_refused`.
`tests/cluster/test_upgrade.py`.
