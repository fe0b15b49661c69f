# Leads from trying the fixes

Model testers saw each once, or only read it. None has a case.

| Lead | At 444eece |
|---|---|
| `DataArray(integers * masked)` stays integer. `std` of a column of NaN with `mask=False` is NaN, where NumPy has 0 | Not tried |
| Big-endian coordinates meet pandas's error on byte order | Worked |
| SciPy's `RegularGridInterpolator` objects are not instances of `skerry.scipy`'s class | They were |
| Dask's dates with NaT, as int32 with no `_FillValue`, are refused for NetCDF 3 | Worked |
| `dask.array.store` wraps values into an int16 NumPy array | Not tried |
| A queueing mesh was passed by a younger one of its size. `turns.py` orders them by the calendar | Not tried |
| A clock that jumps forward and is then corrected leaves a Slurm job's deadline early | Not tried |
| With one disk's `seat` slowed by 1.5 s in the script, a first save went through roster after roster, and once gave up | Not tried |
| `gsw.geo_strf_dyn_height` of a small DataArray had not ended after three minutes | Not tried |
| Waking a released mesh while its bucket answers 503 takes about 120 s to raise | Not tried |
