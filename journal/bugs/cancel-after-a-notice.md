# A cancel after a notice leaves the mesh unusable

Kind: hang. State: open.

Found by a model tester who wrote none of the library, at bb67c6d8. No fix has been tried yet.

## `cancel_after_a_notice_leaves_the_mesh_unusable_for_good`

An ordinary fault, and plain use: a mesh has applied a function of the user's, and is idle, as in a notebook. One of its machines gives notice and goes. The user then calls `mesh.cancel()`, as interrupting any cell does.

Expected the mesh to be ready for the next line. Got 10 s of waiting, and then `MeshError` from every operation for as long as it was tried: "the workers have not yet left the work that was cancelled. ... Try again later". No worker has any work. Only `mesh.recover()` ends it. That happened every time.

Cause: the successor has taken over, and is held before the function until the script waits. cluster/failover/state_machine.py `_cancel` defers the cancellation until it has caught up. But `Session.inventories` does not set `_is_awaited`, and no other wait can begin before the cancellation is settled, so each waits for the other.

The case is in `tests/cluster/cases_after_a_notice.py`.
