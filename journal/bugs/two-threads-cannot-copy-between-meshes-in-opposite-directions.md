# Two threads cannot copy between meshes in opposite directions

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

Two threads call `to_device`, each towards the other's mesh. About half of the calls raise
"these arrays belong to two different meshes; bring one over with x.to_device(mesh)".

P158. It takes plain use: two meshes and two threads, as a coupled model has.

Expected: every copy is made. Got: `ValueError`, which advises the call that raised it.

Cause: api/carrying.py `carried` holds the lock of its own mesh while it takes the other's, and
driver/program/program.py `visit` ends the deadlock by raising.

## Fix

A call that has `device=` takes the older mesh's lock first, whichever way it copies.

To give way and begin the operation again was rejected, as it may by then have used up an iterator or advanced a generator.

## Cost

None.

## Tests

`tests/driver/recovery/cases_recoveries.py`: `two_threads_cannot_copy_between_meshes_in_opposite_directions`.
