# A NetCDF variable that ends before its unlimited dimension is scrambled

Kind: wrong. State: fixed.

Found by the reader who wrote [this review](../readings/values-again.md).

## How it showed

In a file of moorings by time, `time` had eight steps, and one variable had been written for only three. Its values
came back at other moorings and times. xarray by itself gives other wrong values, and with Dask others again.

## Cause

If a read passes a variable's end along an unlimited dimension that is not its first, the NetCDF library (4.10.1) packs the
rows that it finds at the front of the result, and fills the rest. Past the ends of two such dimensions, it leaves memory as it found it.

## Fix

Our reader first reads the last step along such a dimension. If that is all one value, as fill would be, it reads step by step,
or row by row if those are fewer. Of several unlimited dimensions, all but the last are always read step by step.
Dates, and a variable that was selected from or transposed before it was chunked, are read through xarray's own layers. We read
through a copy of those, with the same reader at the bottom. What xarray has loaded before it calls us is its own.

An empty selection of transposed dates raised, as we worked out which parts of the file to check. It is now empty.
Names that are stored as characters, and were picked point by point before chunking, raised since we began to watch them. A read by slices now stays one.
A `missing_value` that is a word, such as "none", raised. It now masks nothing, as in xarray.

## Cost

A chunk of such a variable takes one more small read, and one that ends in fill takes at most about as many as the square root of its size.
A variable with two unlimited dimensions takes a read for each step along the first: 20,000 casts of 20 levels took 1.5 s, where one read took 5 ms.

## Tests

tests/io/formats/test_files.py: `test_a_variable_that_ends_before_its_unlimited_dimension_keeps_its_rows`, `test_so_does_one_that_xarrays_own_layers_read`,
`test_names_in_characters_may_be_picked_point_by_point_before_chunking`,
`test_an_empty_selection_of_a_transposed_variable_is_empty`, `test_a_missing_value_that_is_a_word_masks_nothing_as_in_xarray`.
