# Reading the fixes of the readings of writers and of waiting

It covers claims, the comparison of two appends, metadata that stays as first seen, delayed NetCDF appends, the
forbearance of cancellations, and `Mesh.__enter__`.

## What broke

- [Two delayed appends to one NetCDF 3 file](../bugs/netcdf-write-loses-the-file.md) could spoil its old variables.
- [Two writes that both found no store](../bugs/zarr-writes-spoil-each-other.md) both returned, with the coordinates of one.
- [A claim that was taken over](../bugs/claims-let-two-in-or-none.md) still named the dead writer's machine.
- Still open: [a cleanup that fails after Ctrl-C](../bugs/stopping-could-be-caught.md) makes a worker refuse every function,
  and [a nested function that uses Dask](../bugs/nested-function-that-uses-dask-is-refused.md) is refused.

## What held

- Two delayed appends to NetCDF 4, with both engines, computed in either order or together.
- A cancellation within a callback of SciPy's `solve_ivp`, `ode`, `odeint`, `quad` and `curve_fit`, pandas's `rolling`
  and `groupby`, and xarray's `groupby`. Each stopped at once, and the work then ran rightly.
- No cancellation hung. Under a bare `except:` that is never left, and under Dask's synchronous scheduler, the workers
  were replaced after 10 s.

Leases in an object store, `has_other_values`, the metadata that stays as first seen and `Mesh.__enter__` were only
read, and nothing was found. The tests that those fixes changed were not reviewed.
