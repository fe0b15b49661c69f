# Our own HDF5 paths took layouts that they did not know

Kind: lost. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed

An append destroyed a file that had a user block, overwrote another variable through an external link, and stored garbage in unfiltered edge chunks. A partly written file gave one member another's values.

## Cause

Each direct reader and writer had its own list of what to avoid, and the lists differed. HDF5 also lists the chunks of an extensible array in the wrong places if its unlimited dimension is not the first.

## Fix

`stored_as` is the one gate for both: hard links only, no user block, and no external or virtual storage. Chunk options must be absent, and the index must be of a listed kind. All else goes through the library, at the library's speed.

h5py wraps neither the options nor the kind of index, so HDF5 is asked directly. Refusing every later unlimited dimension would have slowed ordinary NetCDF 4 files, whose index is sound.

## Tests

`an_append_spares_a_netcdf_file_that_has_a_user_block`, `an_append_to_a_linked_group_spares_the_variable_of_that_name_in_the_main_file`, `write_to_a_variable_with_unfiltered_edge_chunks_stores_garbage` and `members_of_a_partly_written_netcdf_file_are_not_mixed_up`. `tests/io/formats/test_hdf5_layouts.py` compares 600 generated layouts with the library.
