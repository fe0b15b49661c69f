# The head's shutdown has saves refused

Kind: promise. State: open.

Found by a model tester who wrote none of the library, at bb67c6d8. No fix has been tried yet.

## `the_shutdown_of_the_head_has_saves_refused_while_one_follower_still_waits_for_it`

An ordinary fault: the head's machine is shut down, or a spot machine that is the head is taken away. Its processes end, and its network goes a moment later. A follower that calls in that moment is refused, and leaves at once. One that calls later hears nothing, and waits for its `--patience` of 20 s. Here the third node's link to the head goes first, so that the order is sure. A record showed it with no such help, after a notice to the head.

Expected saves to go on, or to wait, since one machine of three is lost and the mesh recovers. Got `StoreError` at once, until the last node had joined the new head. It failed in every run.

Cause, from reading: `ClusterStore.locate` in io/store/cluster.py lists only the disks that have called the new head, and forgets the others' addresses. `Access.persist` in io/store/access.py waits until the deadline for a disk that is silent or refuses, but not for one that is unlisted.

The case is in `tests/cluster/cases_head_shutdown.py`.
