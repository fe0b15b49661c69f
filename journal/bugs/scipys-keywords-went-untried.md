# SciPy's keywords went to each block untried

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

`zeta(out=)`, `distance_transform_edt(distances=)` and `detrend(overwrite_data=True)` wrote nothing. `zmap` took the wrong axis of a baseline with fewer dimensions.
`describe` differed for a constant line beside gaps, and `binary_propagation` passed through a mask of halves.

## Cause

Any argument that a row of the tables did not know was passed on, as if it meant the same for a block as for the whole.

## Fix

`scipy/parameters.toml` lists what each function handles, and any other argument leaves the call to SciPy. One test fails if SciPy's signature has another name, as it did at once for `ansari` in 1.18.
Another gives each parameter other values, on several placements and dtypes. The six were then mended in their rows.

The first fix for the mask cast it to bytes, and that test refuted it: SciPy's first step takes any value but zero, and only the later ones cast. A mask on which those disagree is now left to SciPy, in all repeated morphology.

## Cost

Such a mask, unless it has one byte an element, is searched first. So is the data of `describe(nan_policy="omit")`.

## Tests

`out_of_a_special_function_is_not_filled`, `an_output_of_a_function_left_to_scipy_is_not_filled`, `detrend_does_not_overwrite_its_data`, `zmap_takes_the_wrong_axis_of_a_baseline_with_fewer_dimensions`, `describe_differs_for_a_constant_line_beside_gaps`, `propagation_passes_through_a_mask_of_fractions`, `tests/scipy/test_parameters.py`.
