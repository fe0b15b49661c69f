# Leads that the latest testers left

Model testers reported these at d390d9e2 and after. None has a case.

| Lead | How far it was taken |
|---|---|
| `skerry up --data` on a local mesh's stand-in folder prints "Ready", but its store refuses everything, as the disks have other names | Run. 444eece does the same |
| A read after sharing is withdrawn raises `DiskAwayError`, which says that a disk is failing | Seen in a record. The refusal is right |
| A repeated backup may keep a removed name's link to part of a version | Read. One try did not show it |
| A read-only further drive may block repairs onto its machine, and a moved one counts as missing for ever | Read |
| The `.node` file that a server restores to an emptied drive is not locked | Read |
| `xr.map_blocks` over a file whose last block is shorter can be refused under `spill=False`, as its padded input is stored | Run, with 300 days in blocks of 7. Blocks of 5 stream |
| `s.add(x, fill_value=0)` raises for a Series, as do ufuncs with `dtype=`, `out=` or `where=`. `np.clip(s, x, 9)` gives no Series | Run |
| h5py's `create_dataset(dtype="i1")` wraps our array of no dimensions, where it clips NumPy's | Run |
| A `memory_limit` within 200 MiB of `ulimit -d` can give less room than a smaller one | Run |
| Zarr does not open over FTP, and `to_dask_dataframe` raises a bare `AttributeError` | Run |
| An append into a chunk that is partly filled fails that chunk's open readers | Run |
| A wholly transposed `to_netcdf` under spill took 35 s, against 1 s | Run once |
| A `region="auto"` write fails the readers of an unchanged coordinate of two dimensions | Run |
| `first` of an empty bin of booleans is True | Run. So it is for NumPy's arrays |
| h5py's `read_direct` and `write_direct` are not wrapped, and `Store.waits` keeps the entries of failed saves | Read |
| Icechunk 2 at a relative path might write to a namesake in the workers' folder | Tried with and without a last chunk of land. Every chunk went to the right one |
