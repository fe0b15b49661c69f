# A script never ended if its mesh was closed again as Python finalized

Kind: hang. State: fixed.

Found by a model tester of 2091f883. 03a429b9 has it too.

## How it showed

An unfinished generator held `with sk.Mesh(store=...)`, or a `__del__` called `mesh.close()`. The script did its work, and never exited.

## Cause

Closing the store starts a thread. Python 3.11 lets none run while it finalizes, and `Thread.start` waits for it.

## Fix

By then `atexit` has closed the mesh, so a further close does nothing. Anything else that needs one of our threads raises, as it does on later Pythons.

The same tester showed that `threads.current_frames`, called directly from three threads, could leave the collector off. It now pauses only a collector that it found running.

## Cost

None.

## Tests

- `script_ends_though_an_unfinished_generator_holds_its_mesh`
