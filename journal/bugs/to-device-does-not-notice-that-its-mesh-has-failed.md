# To device does not notice that its mesh has failed

Kind: promise. State: open.

Found by a model tester who wrote none of the library.

## How it shows, and why

A worker of the mesh that is being copied to is killed. `to_device` goes on waiting for as
long as the first mesh computes.

P6: "Within 30 s of a crash ... every operation in flight has failed". P218: "at once".
It takes an ordinary fault, with two meshes.

Expected: `MeshError` within 30 s. Got: it comes after 43 s, and would after hours.

Cause: driver/program/program.py `visit` looks at the outer program only while it waits for the
lock. `Session.wait` of the visited mesh looks only at its own workers. The outer lock is held
meanwhile, so by reading, other threads and `cancel()` on that mesh wait too.

## What has been tried

No fix is in the library.

## Tests

`tests/driver/recovery/cases_recoveries.py`: `to_device_does_not_notice_that_its_mesh_has_failed`.
