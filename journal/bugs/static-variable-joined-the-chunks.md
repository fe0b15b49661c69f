# A static variable in the result of `map_blocks` joined its chunks

Kind: wrong. State: fixed.

Found by a model tester of [the fix that caused it](map-blocks-kept-the-first-block.md). No release had it.

A function that added `crs=0`, or weights by latitude, got all of time in place of its chunks, since any new variable without a dimension passed for a reduction over it. On an archive the call was refused, with advice that never worked.

A dimension is now made whole only if none of the result's data keep it. Otherwise the new variable is compared across all blocks, and with the first two joined. [The design](../shown-blocks.md) has the options.

`tests/integrations/test_shown_blocks.py`: `test_a_static_variable_in_the_result_does_not_join_the_chunks`, `test_a_scalar_in_the_result_does_not_make_the_archive_one_block`, `test_a_reduction_beside_data_that_keep_the_dimension_is_refused`, `test_blocks_of_one_day_tell_a_range_from_a_land_mask` and `test_a_large_new_coordinate_is_compared_in_all_blocks`.
