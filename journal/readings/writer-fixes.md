# A second reading of the protocol for writing Zarr and NetCDF

All of the writers in `io/formats` were read, with `api/files.py`, `api/adapters/{writing,xarray_writers}.py` and
`driver/data/sinks.py`.

## What held

- About 150 scripts were run with Dask and with Skerry, in Zarr 2 and 3, and their files compared: every mode, regions,
  appends, shards, groups, trees, templates, scalars, strings, empty variables, and a store that is its own source. A part
  of them was run again on S3, Icechunk and memory. About 30 more covered NetCDF, with each engine.
- Five processes wrote unaligned regions of one sharded store and appended to it, 1,500 times, and lost nothing. One was
  killed while it held the claim. Four processes made groups and variables in the same stores.
- Twelve kinds of write met a disk that filled at each 4 KiB. Each left the old values or the new, and no litter.

## What broke

- [Two appends both returned, and one was lost](../bugs/zarr-writes-spoil-each-other.md), if they shared only NumPy variables
  or coordinates. A delayed write filled an array that had other compressors.
- [Claims let two writers in, or none](../bugs/claims-let-two-in-or-none.md).
- [A delayed NetCDF append, and appends beside a writer of NetCDF 3](../bugs/netcdf-write-loses-the-file.md), which is still open for
  a writer on another machine.
- [Some sound writes failed](../bugs/drafts-refused-sound-writes.md).
- Still open, and now with cases: [a late copy in S3](../bugs/late-copy-in-an-object-store.md), and
  [a frozen file system](../bugs/write-to-a-silent-store.md).

Zip stores, a real NFS or Lustre mount, and a Dask `Client` were not tried.

## Tests that the fixes had changed

| Where | Verdict |
|---|---|
| `test_failed_writes.py` | As strict or stricter. The failed swap moved to S3, and the disk's is covered step by step in `test_publishing.py` |
| `test_replacing.py` | Stricter: the old array must be back, byte for byte |
| `tests/chaos/files.py`, `tests/history/client.py` | Sound. The old copy now counts too, but neither counts if it is named as litter |
| `tests/support/logged_store.py` | Sound. Without the change it would see no chunk written |
| `drive` in `cases_disks.py` | Sound. The copy has just what reached the image |
| `machine_that_wakes_writes_over_a_finished_file`, `no_worker_goes_on_writing_once_a_timeout_has_been_raised` | Each waited for a chunk in its final place, so it struck only once the workers had finished. Each now strikes at the first chunk anywhere, and still fails at 212931b |

The second of those is slow because its 4,000 tiny chunks are one block for each worker, which is finished and synced
before the worker stops. It no longer publishes them too.
