# A full temporary folder ended a node, and its disk's server with it

Kind: crash. State: fixed.

Found by a developer who settled [these suspects](../suspects-store.md).

## How it showed

`skerry node` exited when it could not make Ray's folder, so that machine's copies were away too.

## Cause

Nothing caught an `OSError` in the node's loop.

## Fix

The node says what is wrong, goes on serving its disk, and tries to join again every 3 s.

## Cost

None.

## Tests

`tests/cluster/test_nodes.py`: `test_a_node_serves_its_disk_though_its_temporary_folder_is_full`.
