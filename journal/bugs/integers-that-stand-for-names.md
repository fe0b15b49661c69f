# Integers were written over flags, or over another enumeration

Kind: wrong. State: fixed.

Found by a model developer, who followed another's lead.

## How it showed, and why

After `to_netcdf(mode="a")` over a boolean variable, 5 read back as True. Over an enumerated one, land read back as sea. The stored variable keeps its `dtype` attribute and its type, and neither was compared.
And from 1 MiB on the workers wrote an enumerated variable's bytes themselves, so a number with no name was stored where netCDF4 would refuse it.

## Fix

Both are compared, in `meanings.py`. Enumerated variables are left to the library.

## Cost

One more pass over numbers that are written over flags. A large enumerated variable goes through the driver, as it already did if it had chunks.

## Tests

In `tests/io/formats/test_meanings.py`: `test_only_flags_are_written_over_a_boolean_netcdf_variable`, `test_a_variable_is_not_written_over_in_another_enumeration`, `test_a_number_with_no_name_is_refused_at_any_size`.
