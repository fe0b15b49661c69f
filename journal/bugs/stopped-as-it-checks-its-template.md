# A delayed write that was stopped as it checked its template lost the old file

Kind: lost. State: fixed.

Found by the tester who wrote [this review](../readings/netcdf-fixes.md).

## How it showed

Under a Dask `Client`, a time limit ended `compute()` of a NetCDF 3 template of 800 MB. The blank template stayed, and the file that it had replaced was deleted with the delayed write.

And a time limit that fell within `save_mfdataset(compute=False)` was swallowed in two tries of five, so that the call returned.

## Cause

Both came with [the checksums of a template](netcdf-template-written-over.md), which can take as long as reading the file.
They were compared before the block that brings the old file back. And any `OSError` meanwhile was taken to mean that a variable could not be read, as is a `TimeoutError`, or the `StoreError` that stops an errand.

## Fix

`api/adapters/writing.py` treats a failure of the check as a failure of the write. `io/formats/contents.py` forgives errors only as it reads the headers, and holds signals back for that long.

## Cost

A disk's error as a template's values are read is now raised. It used to leave those variables unguarded.

## Tests

`tests/io/formats/cases_writes.py`: `the_old_file_comes_back_if_a_write_times_out_as_it_checks_its_template` and `a_time_limit_is_not_swallowed_as_many_templates_are_made`.
