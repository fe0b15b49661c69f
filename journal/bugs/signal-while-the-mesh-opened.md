# A signal while the mesh opened lost the checkpoint

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P222. A rerun is told to stop while it waits for its workers. It does nothing and closes, which removed the last run's checkpoint. Signals were counted only once the workers had started.

## Fix

They are counted from the first line of `Mesh()`.

## Tests

`tests/driver/recovery/cases_own_operations_and_stops.py`: `close_keeps_the_checkpoint_after_a_signal_while_the_mesh_opened`.
