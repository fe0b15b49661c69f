# Two jobs that made one coordinate relabelled each other's values

Kind: lost. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

Two jobs at once added a variable each to a Zarr store, with other levels of a new `depth`. Both returned, and the first one's levels were gone.
Values were compared only if both had lengthened an array that was there before.

## Fix

They are also compared if both have made it. The second job raises `StoreError`, and changes nothing.

## Tests

`tests/io/formats/cases_additions.py`: `two_jobs_that_make_one_coordinate_do_not_relabel_each_other`.
