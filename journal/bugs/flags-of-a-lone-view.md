# A view's flags can be wrong just after its base has been deleted

Kind: wrong. State: fixed.

Found by a developer who settled [these suspects](../suspects-waiting.md).

## How it showed

`view.flags.c_contiguous` was true of a strided view. It took a pause at the right moment to show it.

## Cause

The mesh's own thread makes a root of a view that has been left alone. The flags were worked out without the lock, and so could take
the old root's shape with the new chain of views.

## Fix

They are read under the mesh's lock.

## Cost

Reading `flags` waits for another thread's operation on the same mesh.

## Tests

tests/driver/recovery/test_waiting.py: `test_a_view_has_its_flags_while_the_meshs_thread_makes_a_root_of_it`.
