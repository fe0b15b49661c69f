# Leads from trying the fixes

Model testers saw each once, or only read it. None has a case.

| Lead | At 444eece |
|---|---|
| A mask may not outlive its source after `sk.save`, or a writer other than `to_zarr` | No masks |
| `DataArray(integers * masked)` stays integer. `std` of a column of NaN with `mask=False` is NaN, where NumPy has 0 | Not tried |
| SciPy's `RegularGridInterpolator` objects are not instances of `skerry.scipy`'s class | They were |
| A queueing mesh was passed by a younger one of its size. `turns.py` orders them by the calendar | Not tried |
| A clock that jumps forward and is then corrected leaves a Slurm job's deadline early | Not tried |
| `gsw.geo_strf_dyn_height` of a small DataArray had not ended after three minutes | Not tried |
| Waking a released mesh while its bucket answers 503 takes about 120 s to raise | Not tried |
