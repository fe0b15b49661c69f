# Meshes that fitted did not start, or got less than they asked for

Kind: hang. State: fixed.

Found by a model tester.

## How it showed

On unequal machines a mesh queued for ever, or ran on too few. One that had given way came back on half its memory. One in the queue failed with the head.

## Cause

One small machine set every worker's cores. Parts had to be even, and SPREAD is only a wish. Any small mesh could be crowded. Only a granted mesh sought another head.

## Fix

Small machines are left out if that ends a shortage, and parts may be uneven. Only a new mesh is crowded. A queueing mesh asks the next head, and loses its place.

## Tests

`one_machine_with_little_memory_keeps_a_mesh_off_an_idle_cluster`, `mesh_with_a_spare_queues_for_ever_on_idle_machines_of_unequal_size`, `mesh_is_given_fewer_machines_than_it_asked_for`, `mesh_that_gave_way_comes_back_on_half_its_memory_and_fails`, `mesh_that_is_queueing_fails_when_the_head_is_lost`.
