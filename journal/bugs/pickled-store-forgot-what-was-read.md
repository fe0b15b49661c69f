# A pickled Zarr dataset forgot its attributes and the coordinates that had been read

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library. No release had it.

## How it showed, and why

A store was opened with no chunks, and its scalar coordinate was read. The dataset was pickled, and the store was replaced by another run with the same index. The copy then gave the new values under the old run's number.
So it did if only a map of longitudes differed, or only a global attribute. The original raised, and so had the copy before [openings left notes](unpickled-dataset-took-a-replaced-file.md).

A note takes the place of the comparison with the dataset. But it was written as the opening ended, so it lacked the script's later reads, and it left out the group's metadata.

## The fix

A note now has the metadata of the group and of its coordinates, and the names of the other arrays, by which an append is told from a replacement. Each later read of a coordinate is added to it, in a copy too.
What a script reads from a copy before it has opened any mesh is still not seen.

The pickle of 20 variables grew from 17,430 bytes to 18,018. To open them took 15.1 ms of a processor against 13.9, as the medians of 40 in one run of each on a shared machine.

## Test

`a_pickled_store_is_held_to_its_attributes_and_to_the_coordinates_that_were_read`.
