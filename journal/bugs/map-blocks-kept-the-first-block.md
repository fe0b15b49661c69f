# `map_blocks` gave the first block's mean for the whole

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library, at bb67c6d8.

`xr.map_blocks(lambda x: x.mean("time"), archive)` gave the mean of the first chunk's days. A result that lacked a dimension was taken from the first block along it, and the others were dropped.

A dimension that the function takes away from some data is now given to it whole. A variable that is only passed along, and a coordinate, must be the same in all blocks, or reading it raises. [The design](../shown-blocks.md) says why comparing alone would not do.

`tests/integrations/test_shown_blocks.py`: `test_map_blocks_reduces_over_all_of_a_dimension` and `test_a_variable_without_a_dimension_must_be_the_same_in_all_its_blocks`.

The first fix took a variable for one that is passed along if any argument had it without the dimension. A model tester found that a climatology among the arguments then hid the reduction, and `count("time")` was still one block's. Now no argument may have it with that dimension: `test_an_argument_of_the_same_name_does_not_hide_a_reduction`.
