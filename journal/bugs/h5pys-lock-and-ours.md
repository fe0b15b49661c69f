# Threads that both read and write h5py's datasets with our arrays can deadlock

Kind: hang. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed

A pool of threads that each did `out[k] = sk.asarray(grid) + k` never ended.

## Cause

h5py holds its lock while it reads our array, which needs the mesh's. An operation holds the mesh's lock while it converts an operand, which needs h5py's.

## Fix

`integrations/for_h5py_values.py` wraps the nine methods by which h5py takes values, keys and attributes, and reads our arrays before h5py takes its lock. The plain pool hung without that, and ends with it. A model tester found that it missed slices, and keys that begin with a number, which it now searches too.

So h5py now converts our arrays as it does NumPy's. It used to wrap 300 to 44 in an `int8` dataset, where HDF5 clips NumPy's to 127.
The cost is one more patch, and h5py's own error where HDF5 has no conversion, as from floats to booleans or complex numbers.

Three other fixes were considered, and not built:

- To take h5py's lock first would reverse the order for every other operation that comes to use h5py.
- To read datasets before an operation begins, we must know which arguments are operands, and in which dtype each is wanted.
- To let go of h5py's lock while we wait would let a thread into HDF5 in the middle of another's visit.

## Tests

In `tests/integrations/cases_lock_order.py`: `one_thread_may_assign_to_hdf5_while_another_moves_a_dataset_to_the_mesh`, `threads_may_give_h5py_our_arrays_as_values_keys_and_attributes` and `hdf5_narrows_our_arrays_as_it_does_numpys`.

## How it was closed

h5py also holds its lock around the user's own code, in `visititems` and in a loop over `items()` or `values()`: `one_thread_may_loop_over_an_hdf5_group_while_another_moves_a_dataset_to_the_mesh`.
So the second of those fixes was built after all. See [the design](../foreign-arrays-first.md).
