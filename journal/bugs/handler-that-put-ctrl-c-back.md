# A handler that put Ctrl-C back lost the checkpoint

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P222. A first Ctrl-C asks the loop to stop, and its handler restores Python's own. `close()` then removed the checkpoint, as it judged a signal by the handler that was set at the close.

## Fix

A handler also counts if it was set as the mesh opened, or at any operation. One that is set and taken away between two operations is not seen, and its signal is taken for a Ctrl-C that the script caught.

## Tests

`tests/driver/recovery/cases_own_operations_and_stops.py`: `close_keeps_the_checkpoint_after_a_handler_that_puts_ctrl_c_back`, `handler_of_ctrl_c_counts_only_for_the_mesh_that_it_was_set_under`.
