# A write that waits for another writer does not tell of a dead worker

Kind: hang. State: fixed.

Found by one of those who [checked the promises](../promise-checks.md).

## How it showed

In [a check of the promises](../promise-checks.md) (seed 5005), a script was killed as it published a region in S3. The next write waited 45 s for its
leases. A worker was killed meanwhile, and the call went on for 30.1 s more and then returned. P6 asks for an error within 30 s. The values were right.
On a file system the wait lasts for as long as the other writer is alive and holds its claim.

## Cause

`Errand.run` watches the file system and signals, but not the mesh. And the leases of a dead writer lapse one after another, each in 20 s, though
`_has_ended` could tell at once that their holder has gone.

## Fix

Each pause in the wait for a claim first looks at the meshes that the write is from (`errands.wait_for_claim`), unless publishing has begun.
A dead writer's first lease must still lapse, so that its last requests have had time to land. Its others are then taken at once.

## Cost

A write whose workers had done their part is given up if one dies while it waits, unless the mesh recovers by itself.

## Tests

`tests/history/cases_interrupted_writes.py`: `write_that_waits_for_another_writer_tells_of_a_dead_worker`.
`tests/io/formats/test_leases.py`: `test_the_leases_of_a_dead_writer_need_not_lapse_in_turn`.
