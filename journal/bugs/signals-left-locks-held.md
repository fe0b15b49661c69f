# Ctrl-C or a handler's `close()` hangs a later call

Kind: hang. State: fixed.

Found by the outside check of 212931b.

## How it showed

After Ctrl-C at the wrong moment, every later save hung, or the next `close()`, or every other thread, or the
next recovery. A handler that closed the mesh during a read never returned.

## Cause

The main thread ran Python code that takes a lock and then returns to its `with`: `Condition`, zarr's wait for
its loop, and our own generator. A session that had started could be dropped with nobody to close it.
`Session.close` joined the listener while the interrupted call held the lock that the listener needs.

## Fix

Threads are started with signals held back. A save's metadata, the opening of files and the closing of the
store are done on other threads. While files are written, a signal waits for the moment in which such a lock
is taken or left. The mesh's lock is taken by a plain `with`. Each session first ends the launcher's last one.
A handler that has interrupted the session only marks it closed, and a thread does the rest.

## Cost

None that was measured.

## Tests

tests/driver/recovery/cases_hangs.py: `close_from_a_signal_handler_deadlocks`,
`ctrl_c_in_a_save_hangs_every_later_save`, `second_close_hangs_if_the_mesh_has_a_store`,
`ctrl_c_as_new_workers_are_ready_hangs_the_next_recovery`, `ctrl_c_in_wait_leaves_the_meshs_lock_held`. The
last could never pass as it was, since its sweep ended by interrupting its own `signal_at` outside its `try`.
tests/driver/recovery/cases_signals.py: those on Ctrl-C.
