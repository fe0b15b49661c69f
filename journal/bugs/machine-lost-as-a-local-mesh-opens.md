# A machine that is lost as a local mesh opens ends the job

Kind: promise. State: open.

Found by a model tester who wrote none of the library, at bb67c6d8. No fix has been tried yet.

## `machine_that_is_lost_as_a_local_mesh_opens_ends_a_job_that_recovers`

An ordinary fault: a local mesh with `on_failure="recover"` is opening, and the process of one of its machines is killed before it has started its workers.

Expected another attempt, as there is for a worker that is killed a moment later, and for a machine of a cluster. `sk.Mesh` raised `MeshError`: "did not start its workers". Of 27 such kills at random moments of a short job, 18 ended it. This case fails every time.

Cause: driver/recovery/supervisor.py `_first_start` tries again only after a `FalseStart`, and cluster/local.py `LocalLauncher.start` lets a plain `MeshError` out of `AgentProcess.info`.

The case is in `tests/driver/recovery/cases_costly_losses.py`.
