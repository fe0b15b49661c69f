# Ctrl-C loses an array that came from a large `asarray`

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

`x = step(x)` was interrupted, where `x` came from an `asarray` of 275 MiB on a mesh with no store. Neither
value could be read again. With a store, a second `asarray` did the same to one of 210 MiB.

## Cause

Workers free an operand as its last reader begins, so the driver's copy is the only way back. That copy was
not made above 256 MiB, and was dropped when the lineage was full, even if a pending array needed it.

## Fix

A pending node's copy is never dropped. Copies of more than 4 MiB that do not fit in memory, and that no store
has taken, go to temporary files with no name and with a checksum. Keeping the operand on the workers was
rejected: it would end writing in place, and so refuse jobs that fit today.

With no store, a lineage that outgrew its bound was dropped, and a later Ctrl-C could then lose the array. Its live arrays now go
to such files first, so they survive a crash too. Only one that the driver's disk cannot take is dropped, and it raises `PlanError` if it is
cut short. To keep a second copy on the workers was rejected: a release would take it for a checkpoint, and with `spill=False` it has no room.

The files were at first held to 16 GiB, however large the disk. Still open: an array that passes the driver's share of its disk has no copy, and Ctrl-C can lose it.

## Cost

With no store, an `asarray` of over 256 MiB is also written to the driver's temporary folder, and those files
may take half of the free room, up to 1 TiB. Every 100,000 calls, such a mesh also copies its live arrays there, within the room for persisted ones. This was not timed.

## How it was closed

An upload that has no copy, and an array whose lineage is dropped, are [pinned on the workers](../only-copies.md). Only that root is held twice, so later steps still write in place.

## Tests

tests/driver/recovery/cases_hangs.py: `ctrl_c_loses_a_large_asarray`,
`cancelled_array_is_dropped_though_the_mesh_has_a_store`. tests/driver/recovery/test_kept_arrays.py: the two
on the driver's disk.
tests/driver/recovery/cases_signals.py: `ctrl_c_with_no_store_loses_an_array_whose_lineage_was_dropped`,
and `ctrl_c_loses_an_asarray_that_the_driver_has_no_room_to_copy`. tests/driver/recovery/test_only_copies.py.
