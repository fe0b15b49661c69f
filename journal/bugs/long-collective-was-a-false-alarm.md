# A long collective in `local_map` is taken for a stuck mesh

Kind: crash. State: fixed.

Found by the outside check of 212931b.

## How it showed

One `all_gather` needed 35 s on a slow link, and the mesh failed after 21 s with "no rank has made progress".

## Cause

It was one transfer, and only the end of a transfer counts as progress.

## Fix

Collectives move their data in rounds of 4 MiB a rank, or 64 KiB a member if that is more, as exchanges do.
That serves both transports.

## Cost

More transfers for a large collective. This was not timed.

## Tests

tests/cluster/cases_clusters.py: `long_collective_in_local_map_is_not_taken_for_a_stuck_mesh`.
