# Kerchunk's index and Icechunk's virtual chunks had no version

Kind: wrong. State: fixed.

Found by a model tester of 444eece.

## How it showed

After an index was made anew, its new values had the old dates.

## Cause

Each worker reads the index for itself, and a chunk had only the version of the file that it lies in. Every Icechunk session was taken for a snapshot.

## Fix

A chunk's version covers its reference. An Icechunk array with virtual chunks has none, since Icechunk tells neither a chunk's file nor whether it has a checksum. To send the index to the workers was not built: it would travel with every slice.

## Cost

Such an Icechunk array is read at once, or needs `unchanging=True`. An index is hashed once by the script.

## Tests

- `references_that_are_made_anew_do_not_give_new_values_the_old_dates`
- `values_keep_their_labels_if_kerchunks_index_is_written_again`
- `a_file_behind_icechunks_virtual_chunks_is_not_read_in_two_versions`
