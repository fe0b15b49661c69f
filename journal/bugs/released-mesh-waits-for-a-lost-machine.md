# A mesh that has outlived a machine never wakes from a release

Kind: hang. State: open.

Found by a model tester who wrote none of the library, at bb67c6d8. No fix has been tried yet.

## `mesh_that_has_outlived_a_machine_never_wakes_from_a_release`

An ordinary fault: a mesh of two machines and a spare, on a cluster of three, loses a machine and carries on. It then gives way, by `release()` or by its lease.

Expected its next operation to carry on, as the two machines that it was running on are idle, or else `release()` to give False. It gave True, and the next read waited for ever: "it needs 3 cores on 3 machines". That happened every time. The arrays cannot be read or saved meanwhile.

Cause: cluster/remote/launcher.py `_allocate` settles for fewer machines, cores and spares only if `_failed` is set, which a release does not do. So the mesh asks for all that it had when it opened.

The case is in `tests/cluster/cases_after_a_notice.py`.
