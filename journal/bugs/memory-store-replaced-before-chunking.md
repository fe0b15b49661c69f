# A store in memory that was replaced gave new values the old dates

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

Its metadata was not compared, since workers get a copy of such a store. But that copy is taken as it is chunked, and not as it is opened.

## Fix

zarr's `MemoryStore` is compared as a folder is.

## Tests

`test_a_store_in_memory_that_is_replaced_does_not_give_new_values_the_old_dates` in `tests/io/formats/test_answers.py`.
