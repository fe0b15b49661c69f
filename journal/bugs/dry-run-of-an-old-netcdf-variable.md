# A dry run plans some NetCDF variables otherwise than they are written

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

`plan_workers_part` chose its own way to write dates, rounded and enumerated variables, and NetCDF 3's records and integers. Its figures were not the real run's, and were not marked as bounds.

## Fix

Dates are encoded and planned as numbers are, and rounded variables go through the driver. Where the real writer decides by the file, both ways are counted, as an upper bound.

A variable that `mode="a"` writes over keeps its old chunks. Those are taken from the same dry run's earlier plan, or else from the file.
They stay unknown if the script would have made the variable from NumPy's data, in a write that the dry run has left out.
The tester also saw too low a figure for h5netcdf's chunks that are longer than an unlimited dimension. Neither has a case.

## Cost

A dry run of an append reads the file's header, once for each variable.

## Tests

`tests/io/formats/cases_filters_and_bounds.py`, as in `a_dry_run_has_the_figures_of_a_netcdf_variable_that_is_written_over`.
