# Suspects and loosened promises: looks, persist, reads and spill

| Suspect | Verdict | Evidence |
|---|---|---|
| `x.setflags(write=False)` within `explain` changes the real array | Real, and fixed | `test_what_an_explained_function_reaches_by_closure_is_unharmed` |
| Spill that is damaged while a long operation reads it goes unseen | Real, and fixed | [Its entry](bugs/spill-damaged-meanwhile.md) |
| After a cancel, new checksums may be taken without checking the old | Real, and fixed | By reading: `_move_to_disk` leaves alone what is on disk, all of a donated operand is checked before its step, and a cancelled step's result is void |
| `concat` reads files again after `persist()` | Real, and fixed | `test_slices_and_joins_come_from_memory_and_lie_as_the_files_would` |
| A change within one tick of the kernel's clock is not seen | Real, and fixed. The test's sleep has gone | [Its entry](bugs/stale-description.md) |
| One bad source costs a recovering mesh every array | Real, and fixed. The checker's excuse has gone | [Its entry](bugs/one-source-costs-every-array.md) |
| A negative or huge length in a header raises `ValueError` or `OverflowError` | Real. The huge had been fixed, and the negative now is | `test_a_negative_length_is_refused`. On new seeds it had failed 4 of 15,000 NetCDF 3 files. Now 30,000 of those pass, as do 3,000 of NetCDF 4 and 20,000 of Zarr |
| `xr.open_dataset` opens files in the driver | Real, and open for coordinates | [Its entry](bugs/netcdf-index-crash.md) |
