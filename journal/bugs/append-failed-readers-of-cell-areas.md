# An append failed the readers of variables that lack its dimension

Kind: promise. State: partly fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

A reader was told that `area` had changed, though none of its values had. xarray writes such variables again, and we published the same bytes as new files.

## Fix

An append leaves an array alone if it has not grown, and every chunk has the bytes that are in place.

## Cost

The driver reads both copies. So an array of over 128 MiB is still rewritten, as is one whose codec gives other bytes each time. `mode="a-"` writes neither.

## Tests

`an_append_does_no_harm_to_a_reader_of_cell_areas`, in `tests/io/formats/cases_additions.py`. This fails: `an_append_does_no_harm_to_a_reader_of_large_cell_volumes`.
So do two that a model tester found later, for which no fix has been tried: `a_delayed_append_does_no_harm_to_a_reader_of_cell_areas`, whose fill lengthens nothing, and `an_append_from_memory_does_no_harm_to_a_reader_of_cell_areas`, which xarray writes alone.
