# Looking for 5,000 lines to delete, and finding under 200

**Problem.** The source had 118,510 lines after the rename, against an aim of 113,000. No documented behaviour and no guard was to go.

## What each method found

| Method | Result |
|---|---|
| vulture | Nothing new. It goes by names, so it misses whatever shares its name with something that is used |
| Resolving each module's names through its imports | `rpc.fits` and one constant: 8 lines |
| Resolving each attribute by mypy's types | One unused property. It took seven minutes |
| Defaults that no caller overrides; mypy's unreachable code | Only arguments that users or tests give, and platform checks |
| Repeated runs of four lines, and functions with the same body | Imports, signatures, and four pairs of two or three lines |
| Code for versions below our minimums | None worth a commit. The rest reads what earlier releases saved, or serves Dask 2025.1 and Icechunk 1, for which we declare no minimum |
| Coverage | Only `tests/integrations` was run, which says too little. The whole suite under coverage has not been tried for this |
| **Reading each fallback, and asking what has been built since** | Three mechanisms that later ones had replaced, and [a wrong answer](bugs/unpickled-array-had-no-wrappers.md) |

The reading took in nearly all of `integrations`, `shipping`, `system` and Zarr's publishing, and much of `tools` and of `api`'s core: about 22,000 lines.

## What went

| Change | Lines | What covers it now |
|---|---|---|
| Two descriptors that watched for xarray's and Pint's first look at an array | 48 | xarray's wrappers go on as any mesh opens |
| A second way to stage the files of `save_mfdataset` | 23 | Public functions are redirected in place |
| `Array._typ`, which searched four frames for two of pandas's functions | 11 | Both functions have wrappers |
| Six ways to hold a descriptor for a block | 17 | `system.beneath` |
| Statements that a comment or a stray comma had split | 79 | This is layout, and no saving of logic |

`Program`'s callback slots became references to the supervisor, the store and the short batches, whose methods it calls. That added 12 lines.

## Layers

Four groups of folders in `driver` and `io` imported each other. Moving ten files to where their imports put them parted all four, with no change to the code, so the lint now holds every folder there to one direction.
One pair is left, at the top: `ops` and `worker`.

## Benchmarks and tests

Eight benchmarks that no page, test or script used were deleted: `analysis_functions`, `costs_of_safety`, `fusion`, `head_load`, `idioms`, `links`, `replicas` and `small_writes`.
The entries that quote their figures still name them, and the parent of 3be2e0fa has them.
The rest, apart from the main job and the archive's, are sorted into `analyses`, `cluster` and `micro`.

Four files of cases that had been gathered by who found them became fifteen, by subject. Still mixed are `io/store/test_found_by_chaos.py`, `history/cases_found.py` and about ten files that join two subjects with "and".

## Wrong guesses

- The second way to stage files looked wholly dead. It was not: a dict's values were not searched for our arrays, so such a call missed the wrapper and relied on it.
- One helper for setting a context variable would replace ten uses of `try` and `finally`, and save about five lines. Several of those uses are guards that a signal must not leave set, so they stayed.
- We found no further patch to another package that the refusals have made needless. Nine guards of other libraries' writers had already gone with the refusal of bare dry runs.

## What would reach the aim

Only retiring promises would. Each of these turns something that works today into a refusal, or into an unguarded risk. The sizes are estimates from the files' lengths, and none of these was tried.

| Give up | Lines | Users would |
|---|---|---|
| Competing writers to plain Zarr in an object store (`leases`, `fencing`) | 410 | Use Icechunk |
| Bare dry runs (`old_files`, `dry_writing`, `dry_netcdf`, the guards in `dry_run`). `explain` shares part of these | Under 600 | Use `sk.explain` |
| First imports within a function on trial (`trial_imports`, `Trial`) | 300 | Import at the top, or state the dtype |
| Delayed NetCDF writes, and delayed writes beside a Dask `Client` | About 500 | Leave out `compute=False` |
| Files that were opened before any mesh (`unrecorded`) | 350 | Open the mesh first |
| The state of Numba, Pint and `lru_cache` | 520 | Use `setup=` |
| MPI | 650 | Use TCP |

Together they are about 3,300 lines, which is still short of the aim.
