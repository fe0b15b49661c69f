# A node that has had notice is given new meshes

Kind: promise. State: open.

Found by a model tester who wrote none of the library, at bb67c6d8. No fix has been tried yet.

## `node_that_has_had_notice_starts_the_workers_of_a_new_mesh`

An ordinary fault: a node that has one mesh's workers is given notice, and another mesh opens during its grace.

Expected the new mesh on other machines, or to wait for them. It was placed on the leaving node every time, and so has only the rest of the grace to live. In another trial that happened 8 times of 8, though two other machines were idle.

Cause: node/pilots.py `Pilots.run` starts a pilot without looking at the notice, and the node stays in Ray's count. The new pilot is told only at the node's next tick, by when its agent has been asked for.

The case is in `tests/cluster/cases_after_a_notice.py`.
