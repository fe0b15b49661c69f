# Trying to break the fixes to constants, singletons, overlays and a colleague's folder

A reader who wrote none of them ran about 130 small functions and modules on real meshes, before and after those fixes. Most were compared with the script's own answer.

## What broke

These had been right before the fixes, and have been mended, each with a test that failed first.

- A function held a package's list or dict and one of its members. A worker took its own list, so `kind in KINDS` was false, and a lookup gave its default, with no error. See [constants](../bugs/is-on-a-copied-value.md).
- A function was refused for holding the value of an option, as the package had `if levels is _UNSET`.
- A singleton was sent the path or index of what it had loaded, without the connection or array. See [options](../bugs/options-set-at-import.md).
- No function could be sent if it reached a proxy for a class, as `isinstance` asked that for its `__class__`.
- A colleague's class of stores was not found if the notebook imported it after starting its mesh, nor was a package that `pkgutil` or `runpy` imported. See [the current folder](../bugs/workers-import-a-colleagues-file.md).

These were wrong before too, and gave no error. Now the function is tried on made-up data, and refused if that shows the difference. That takes about 0.2 s for each application, if nothing else had called for a trial.

- A package's option was set to an array of over 1 MiB, where a worker had a number or a sentinel, or `None` in a dict.
- One was set to the package's own `object()`.

[One is partly fixed](../bugs/note-of-a-load-is-sent.md).

## The changed case of the umask

`no_folder_that_another_made_first_overrides_the_umask` was wrong. It required a save with the umask 027 to go ahead in a folder that Bob had given a common group, where Ann's files would have had a group of her own.
Bob could then read what her umask closes to him. That was the documented behaviour, but it is the very trap that the case is about.

The new one is as strict. All its refusals are unchanged, and the save that must go ahead takes the same branch: when we made the check let in no colleague's folder, the case failed at that save.
The old save must now be refused, in `umask_027_lets_in_only_the_group_that_ones_files_would_have`. No case had an account whose own group is the common one, so that case now has such a save too.

## What held

- Functions that hold constants of dataclasses, attrs, pandas, SciPy, scikit-learn, statsmodels, Matplotlib, Numba, Arrow, param, traitlets, dateutil, cftime and gsw.
- 29 of 31 modules that only workers import and that make files, by SQLite, Zarr, HDF5, NetCDF, Parquet, Icechunk, tar, joblib, Matplotlib, Numba's cache, locks and maps. The other two are below.
- Eleven functions whose every line lists a folder or opens a database, over up to 20,000 lines, read and persisted. None was refused.
- On Python 3.12.1 and 3.13.0, the fixes' own tests of constants, singletons, overlays and files read, and those of our functions and modules that need no further package.

## Left, with no case of their own

- A function that holds a package's `DEFAULTS`, which the script has changed, is refused if the package tests for it by `is`, even where a copy gave the same answer. That is the fix's stated price.
- A module that only workers import is now refused if it makes a `SharedMemory`, which starts a program. Its rehearsal used to end before that. One that removes its own link to an existing file is refused, and failed before too.
- A colleague's `zarr.py` is still run if the notebook has put `..` on its path. That has [since been fixed](../bugs/workers-import-a-colleagues-file.md).
- These were so before: an option that is set to the package's own list is a copy, so `is` is false. A masked array that a function holds no longer has `nomask`. Both have since been fixed.
  A function raises if it holds `sys.float_info`, Pint's registry or xarray's `dtypes.NA`. `sk.open_netcdf` raises in a notebook whose current folder has been deleted.
- Not tried: several machines, older kernels, and workers that race to make the same files as they import.

## Trying to break the mends

A second reader, who wrote none of the mends, ran 22 functions on a real mesh, with the mends and at e6a87bc, and compared them with the script's answers. None that was right at e6a87bc had become wrong.

- These held: a member sought in a tuple, a list or a dict's keys, with either or both of them held by the function; a member with no name; a row of a table that is tested by `is`;
  the constant on the left of `is`; and a sentinel that is twice in a dict of options.
- `AUTO is self.mode` is false with no error if the script has changed the list `AUTO` and the function holds the object. That is among [what is left](../bugs/is-on-a-copied-value.md).
- Seven options that were set to the package's own collection made `is` false. Six are now right, and one, an item of a dict, is refused.
- One option [changed the package's default](../bugs/option-changed-its-default.md), which is fixed.
- The mends to singletons and to colleagues' classes of stores were read, but not tried beyond their own tests.
