# Spilled arrays take every descriptor

Kind: crash. State: open.

Found by a model tester who wrote none of the library, at bb67c6d8. No fix has been tried yet.

## `spilled_arrays_take_every_descriptor_and_the_mesh_then_fails`

At the limits: under a hard `ulimit -n` of 1,024, a loop keeps its state from each of 1,300 steps, and most of those are spilled. One is then saved, and its FFT is taken. The control allows 8,192 open files.

Expected both to work, as the code of spill means to leave half of the descriptors free. Got a `MeshError` from the FFT, in 3 runs of 3. In a like script that printed each outcome, the worker had 1,024 files open, and the save had already raised `StoreError` for "Too many open files".

Cause, from reading: `_mapped` in worker/spill.py judges how many descriptors are taken by the number of the new temporary file. That file is closed at once, so the next one has the same low number, while the copies that the mappings keep climb to the limit.

The case is in `tests/worker/cases_unplanned_memory.py`.
