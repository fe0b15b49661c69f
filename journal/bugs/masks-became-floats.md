# Booleans and integers became the floats that were stated

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library, at bb67c6d8.

Masks from `map_blocks` took the template's floats, so the sum of two counted a day twice. xclim's `fire_season` gave floats too. Any cast that kept a block's values was allowed.

Another kind of number than was stated is now refused, and the error names the dtype to state. Users cannot change what a package states, so its function's own dtype is used: that of a trial for `apply_ufunc`, and that of the first real block for `xr.map_blocks`.
That also lets xsdba's `acf` and `QuantileDeltaMapping.adjust` of singles run, which had been refused. [The design](../shown-blocks.md) has the cost.

`tests/integrations/test_shown_blocks.py`: `test_another_kind_of_number_than_was_stated_is_refused` and `test_a_librarys_function_keeps_its_own_kind`. `tests/compat/test_xsdba.py`, and `test_seasons_have_numpys_values_and_dtypes` in `tests/compat/test_xclim.py`.

The first fix refused `np.linalg.eigvals` with a stated `complex`, as a model tester found, since its trial and some of its blocks are real. A package's function is now held to stated complex doubles, and its reals are widened: `test_a_librarys_function_may_give_reals_among_its_complex_numbers`.
