# To device does not notice that its mesh has failed

Kind: promise. State: fixed.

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

## Fix

A long wait for one mesh's workers also looks at the mesh whose operation it is a part of, and ends if that has failed, closed or been cancelled. The error travels in an `Unwinding`, so that the sound mesh does not recover from it.

## Cost

None.

## Tests

`tests/driver/recovery/cases_recoveries.py`: `to_device_does_not_notice_that_its_mesh_has_failed`.
Also `cancel_ends_a_copy_that_waits_for_another_mesh` and `to_device_recovers_only_the_mesh_that_failed_as_it_waited`.
