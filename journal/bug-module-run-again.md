# Applying a function deletes finished results, or starts meshes without end

Kind: lost. State: partly fixed.

## How it showed

A module that empties its folder of results as it is imported did so again on every worker, after `to_zarr`
had returned. One that used a mesh at its top level started one on each worker, and so on.

## Cause

Workers imported each of the user's modules for its effects, even though its functions had come by value.

## Fix

That import has gone. What it was for is sent with the function: accessors, xarray's options, and whatever has
been added to an installed module. Other options need [the module's first lines](bug-options-set-at-import.md). A module's lock no longer keeps it from being sent.

A module must still be imported if a function needs something of it that cannot be pickled. An audit hook then
refuses to overwrite or delete a file that was already there, or to run a program. A worker refuses to start a
mesh.

NetCDF and HDF5 open files in C, so the module's lines are also traced for the calls that make those anew.

What is left is any other C or Fortran library that destroys a file as the module is imported, if the function
also needs something that cannot be pickled. Only the kernel could stop that. We tried Landlock by hand, in a
thread of its own for the import. It did save the file. But Zarr's threads, which the import had started, stayed confined, so
a later write failed, and SciPy's options, which belong to a thread, were silently lost. Refusing all such imports
would end every function that calls a shared library. The case is
`library_in_c_that_empties_a_file_at_import_is_stopped`, in `tests/api/cases_shipping.py`.

## Cost

Such a module is refused where its import used to overwrite files. It may still ask git for a version.

## Tests

`tests/api/adapters/cases_adapters.py`: `workers_do_not_run_a_modules_set_up_again`.
`tests/tools/cases_crossings.py`: `a_module_that_uses_the_mesh_as_it_is_imported_starts_no_more_meshes`.
`tests/api/test_shipping.py`: `test_an_import_on_a_worker_harms_no_file`.
