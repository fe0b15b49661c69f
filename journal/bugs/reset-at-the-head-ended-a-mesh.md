# A reset of the driver's link to the head ended its workers

Kind: crash. State: fixed.

Found by a model tester, in the record of seed 62001.

## How it showed

The head's connections were reset, and within 50 ms a mesh's workers on another machine had ended (P139).

## Cause

The head took any end of that link for the driver's, and told the nodes to stop their pilots.

## Fix

After a reset it hangs up on the nodes instead. They then have their pilots [adopted](../outliving-the-head.md), as when a head is lost. A driver that closes its mesh sends no reset. One that is killed may, and its workers then end with their own links to it.

## Cost

The mesh loses its spares. A killed driver's cores may be free a second or two later. Not timed.

## Tests

`tests/cluster/test_node_pilots.py`: `test_a_mesh_outlives_resets_of_its_link_to_the_head`.
