# Leads from trying the fixes

Model testers saw each once, or only read it. None has a case.

| Lead | At 444eece |
|---|---|
| `DataArray(integers * masked)` stays integer. `std` of a column of NaN with `mask=False` is NaN, where NumPy has 0 | Not tried |
| SciPy's `RegularGridInterpolator` objects are not instances of `skerry.scipy`'s class | They were |
| `gsw.geo_strf_dyn_height` of a small DataArray had not ended after three minutes | Not tried |
