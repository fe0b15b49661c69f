# A large coordinate that `map_blocks` replaces is taken from the first blocks

Kind: wrong. State: open.

Found by the model that fixed the same fault for new coordinates, which a model tester had found.

## How it shows, and why

The input has a coordinate without time, and the function replaces it with a reduction over time. If the copies for all blocks would have over a million elements, or the input streams from a file, only the first two blocks are compared. Where those agree, their value stands for all.
A count over time that replaces such a variable is missed at any size, since it is the same in all whole blocks.

## What has been weighed

To compare every block would run the function over the whole archive again for each map of latitudes that is read, though nearly all are only passed along. Each block of the data's own pass could compare such a coordinate with the input's, but a function may rightly change it, as by adding 360 to the longitudes. It would have to be compared with the first block's result, which that pass does not have.

## Tests

`a_large_coordinate_that_is_replaced_is_not_taken_from_the_first_blocks`, in `tests/integrations/cases_shown_blocks.py`.
