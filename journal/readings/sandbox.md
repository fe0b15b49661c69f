# A reading of the sandbox and of dry runs' blocks

This is a model's reading of [the sandbox](../sandbox.md), by one that wrote none of it.

## Found and fixed

| How | What |
|---|---|
| The old page's list of writers, in a block | [Four writers, and any thread, destroyed older files](../bugs/block-destroys-old-files.md) |
| 22 small jobs over 176 GiB, counted by a block and by `sk.explain` | [Printing and `to_netcdf` were nearly free](../bugs/dry-run-omits-printed-results.md). Work in joblib's processes was left out in silence, and is now left out with a warning |
| A restored row, and `tests/history` with `network=True` | A store of obstore's, or a class imported before `sk.explain`, did not fit the second copy of that library. It is now made anew for each request |
| `tests/history` | A job that cleared a target beyond the overlays ended with a bare `OSError`. It is now a `PlanError` that names `sandbox=False` |

Starting and joining a thread took 153 microseconds before its patch and 145 after, which is noise. An empty block takes 0.08 ms.

## Found and left

Each is an error whose text names `sandbox=False`, and is on the page.

- `sk.explain` meets its timeout of 20 s if the job uses Icechunk after the caller has, or opens NetCDF while another thread is reading it.
- A notebook's `!command` fails in an explained job, for want of a terminal.

## What held

In a real Jupyter kernel, with namespaces and with Landlock: printing, logging, `display`, tqdm, plots and xarray's writers. With namespaces, also
an explanation beside a thread that waited for a busy mesh. The eleven older cases of crossings pass unchanged.

## The replaced tests

The changes to `cases_crossings.py` follow from the new contract, and I approve them. I changed one more there, since a block now refuses to open an older HDF5 file for writing.

Keeping the other jobs only by kind was not enough: it hid the first and third findings. `test_sandbox_variants.py` and `test_sandbox_servers.py` now have the compressors,
archives, journal modes, Arrow's writers and file systems, shell commands, pools' callbacks and initialisers, notes, Icechunk's changes and the clients of S3. The four cases of security
are back as two, against the sandbox's own folders. Their blocks became explanations, as a block no longer clears anything up.

These have no row of their own:

- Assertions on the imitation itself: private copies, its log, its sweeper, and notes that it moved aside.
- A real job that writes among a look's new files meanwhile. Only the cases of security and the busy thread's test have something like it.
- The mocks of FTP and of an asynchronous file system, whose records cannot leave the fork, and programs named `ssh` or `sbatch`. `test_no_running_server_is_reached` covers their sockets.
- A Zarr store with no read-only copy, Icechunk's garbage collection and open sessions, SQLite after a failed commit or in another thread or process, and a bare virtual environment.

## The other checkers

`tests/chaos` uses no dry run, and `tests/cluster` relies on nothing that has gone. `tests/history` explained writes to a bucket with no network, which checked nothing, so it now passes `network=True`.

It was run twice with seed 1 for one minute, in the worlds `bucket` and `servers`, with one analyst and the four episodes of dry runs. The first run had six violations. Four are the last two findings,
and two came of my editing the source while it ran. After the fixes there was none.

## Not tried

Another kernel, processor or Python, a build of netCDF4 with immutable classes, and the whole suite.
