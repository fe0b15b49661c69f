# Applying a function deletes finished results, or starts meshes without end

Kind: lost. State: fixed.

Found by the outside check of 212931b.

## How it showed

A module that empties its folder of results as it is imported did so again on every worker, after `to_zarr`
had returned. One that used a mesh at its top level started one on each worker, and so on.

## Cause

Workers imported each of the user's modules for its effects, even though its functions had come by value.

## Fix

That import has gone. What it was for is sent with the function: accessors, xarray's options, and whatever has
been added to an installed module. So is [the state of installed packages](../state-not-lines.md). A module's lock no longer keeps it from being sent.

A module must still be imported if a function needs something of it that cannot be pickled. An audit hook then
refuses to overwrite or delete a file that was already there, or to run a program. A worker refuses to start a
mesh.

Only the kernel sees what C and Fortran do. So the import is first rehearsed in a fork of the worker, whose calls on files the
kernel holds until the worker has judged them (`ops/shipping/rehearsals.py`). The first that would change an existing file is never made,
and the function is refused. Landlock had failed us: it denies in silence, and cannot be lifted from threads that the import starts.

A rehearsal begins with no network. If it is kept from a server and carries on, the real import would call that server and might go another way, so it is
rehearsed again with that server open. So is one that [only reads](lines-before-an-option-run-again.md). If the user's own lines fail for want of any other,
the function is refused. On a kernel older than 5.5 nothing is seen, and the module's lines are only traced for NetCDF's and HDF5's calls.

A module that the driver has not imported is run for the first time, so it may call any server and make new files. Its rehearsal has the network from the start.
The real import must not find what the rehearsal has made. At first a file only seemed to be made, so a rehearsal ended where it read that back, and what followed in C was unseen.
Now the worker makes it in a temporary folder, and carries out there the copy's calls that open, examine, list, link, rename or remove it (`ops/shipping/overlays.py`). That needs no mount namespace,
which users seldom may make. No process can change another's current folder, so `os.chdir` is replaced in the copy, and a module whose compiled code goes into a new folder is refused.
What the rehearsal appends to an existing file through Python is thrown away, as the real import adds that.

What is left: before Linux 5.5 nothing that is done in C is seen. Before 5.9 a rehearsal cannot open its new files, and on any kernel it keeps only 256 MiB of them, so it may end early there.
We tried Landlock, as above. `ptrace` is closed to ordinary accounts on many clusters, and a library that is loaded first does not see the C library's own calls. Refusing every import on such
a kernel would stop each module that holds a shared library, nearly all of which do no harm. A larger overlay would fill the disk that spill needs, on every worker at once. We know of no fix that is left to try.

## Cost

Such a module is refused where its import used to overwrite files. It may still ask git for a version. Each import that a
worker makes of the user's modules takes about twice as long, and the fork needs memory for it, which no limit counts. One that uses the network, or looks up a name, is rehearsed
up to a few times more, and a server can see each worker's request more than once. That includes a request that changes something, if only the function imports the module.
The rehearsal of such a module takes up to 256 MiB of the temporary folder, which stay if the worker is killed just then, and its every `stat` waits for the worker.
The first read of a function whose module imports SciPy and pandas took about 5 s on a busy machine, where it took 3.8.

## Tests

`tests/api/adapters/cases_adapters.py`: `workers_do_not_run_a_modules_set_up_again`.
`tests/driver/cases_whole_scripts.py`: `a_module_that_uses_the_mesh_as_it_is_imported_starts_no_more_meshes`.
`tests/api/test_shipping.py`: `test_an_import_on_a_worker_harms_no_file`, `test_what_such_a_module_does_after_making_a_file_is_seen`.
`tests/ops/test_rehearsals.py`. `tests/shipping/cases_import_effects.py`: `library_in_c_that_empties_a_file_at_import_is_stopped`,
`library_that_empties_a_file_after_a_call_to_a_server_is_stopped`, `library_that_empties_a_file_only_if_its_server_answers_is_stopped`,
`library_that_empties_a_file_only_if_a_local_server_answers_is_stopped`, `module_of_workers_alone_that_empties_a_file_if_its_server_answers_is_stopped`,
`module_of_workers_alone_that_reads_its_new_file_and_empties_another_is_stopped`,
and as a known bug, `library_in_c_that_empties_a_file_is_stopped_where_the_kernel_holds_no_calls`. `tests/api/test_imports_that_make_files.py`.

## How it was closed

[No undeclared module is run on a worker](../declared-imports.md), on any kernel. The tests are in `tests/api/shipping/test_declared_modules.py`.
