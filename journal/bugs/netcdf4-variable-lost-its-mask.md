# The fill values of a `netCDF4.Variable` passed for data

Kind: wrong. State: fixed.

Found by a model, as it followed up a lead.

## How it showed, and why

`sk.asarray(variable)` had 9.97e36 in the gaps, where `sk.asarray(variable[...])` is refused. We looked for a mask before the conversion, and the variable has one only once it is read. `np.asarray` drops it too.

## Fix

`unmasked` in `api/wrappers.py` reads netCDF4's variables first, and raises if anything is masked. That covers assignments, operands, lists and `MFDataset`.

## Cost

A script that wants the fill values must call `set_auto_mask(False)`.

## Tests

`fill_values_of_a_netcdf4_variable_do_not_pass_for_data`, in `tests/api/cases_masked.py`.
