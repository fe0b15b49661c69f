# Threads that both read and write h5py's datasets with our arrays can deadlock

Kind: hang. State: open.

Found by a model tester who wrote none of the library.

## How it showed

A pool of threads that each did `out[k] = sk.asarray(grid) + k` never ended.

## Cause

h5py holds its lock while it reads our array, which needs the mesh's. An operation holds the mesh's lock while it converts an operand, which needs h5py's.

## Fix

None has been tried. Two were considered:

- To take h5py's lock first would reverse the order for every other operation that comes to use h5py.
- To read datasets before an operation begins, we must know which arguments are operands, and in which dtype each is wanted. HDF5 clips where NumPy's cast wraps.

## Still failing

In `tests/integrations/cases_lock_order.py`: `one_thread_may_assign_to_hdf5_while_another_moves_a_dataset_to_the_mesh`.
