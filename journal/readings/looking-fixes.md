# Reading the fixes for looks, persist, reads and spill

Read: `driver/looks.py`, `tools/explaining`, the adapters for dry writes and for xarray's files, `sources.keep`,
the policy on checkpoints, persisted views, `cuts.py`, `Spill.finish` and the executor's second look.

## What held

- 22 ways to shape a dataset from Zarr or NetCDF, persisted, with the file removed, then up to 15 uses of each, also
  after a release, a cancel or a killed worker. Only the scalar failed.
- 1,530 random programs of views, `persist`, writes, removals and releases gave NumPy's values.
- 676 random programs under a limit of 4 MiB, which spilled 32 GB, raised no false alarm of damage and gave no wrong
  value. Some were refused for a function's large blocks.
- Icechunk under `sk.explain`; big-endian, unsigned and enumerated NetCDF variables; 300 files at once.

## What broke

- [Looks](../bugs/looking-writes.md): a template cleared the last output, a fork server's children were misjudged, and
  `-=` left a stand-in in a dataset.
- [Persist](../bugs/persist-is-a-cache.md): scalars, assigning to names, and replacing one's own store.
- [Replaced files](../bugs/stale-description.md): three ways still gave new numbers the old scale.

Those are fixed. Each of these entries, and [that on spill](../bugs/spill-damaged-meanwhile.md), lists what is open.

## Changed tests

- `test_patching_that_is_interrupted_is_undone_and_tried_again` had come to look for leftovers only after its mesh
  had closed. It has its first body again, on a real mesh, since a dry run's block now wraps xarray as it begins.
- `test_one_map_of_yearly_files_reads_one_chunk` is as strict. The cycle that it collects was there at 212931b, and
  what the read itself decodes is still counted.
- `test_cuts.py` cannot be imported at 212931b. Without that import, both of its round trips fail there.
