# A reading of the write protocol's design

Read: exchanges, errands, leases, discretion, replacing, drafts of files and chunks, and the wrappers of xarray's writers.

## What broke

| What | Now |
|---|---|
| Ctrl-C in `to_netcdf(compute=False)` raised, and left blanks in place of the old file | [Fixed](../bugs/write-to-a-silent-store.md) |
| A failed exchange was undone with no claim on the new folder | [Fixed](../bugs/cut-off-swap-leaves-a-draft-that-reads-as-blanks.md) |
| A replaced member with closed files left its group's list | [Refused beforehand](../bugs/replaced-member-left-its-groups-list.md) |
| A freeze as NetCDF took a block hung the write; so did h5py's lock; Dask went on after Ctrl-C | [Fixed](../bugs/write-to-a-silent-store.md) |
| A group added to a Zarr 2 store was refused as another program's change | [Fixed](../bugs/one-store-in-two-versions.md) |
| A wait for a claim hid a dead worker | [Fixed](../bugs/write-waits-past-a-dead-worker.md) |

## What held

A target that is a mount point, or a bind mount. Each state that 650ea22 leaves in the middle of a swap, in both versions of Zarr. Appends, regions and
`mode="w-"` after a kill within an exchange. A freeze while the workers write. NetCDF from three threads, at import, at exit and from a signal's
handler. Appends beside the script's own open reader, with each engine. Packed and NaN attributes through templates, regions and appends.
Dask's variables beside ours, with a progress bar and with a client.

By reading only: a deletion in S3 that got no answer in 20 s is taken for dead 20 s later, which nothing proves.

## Changed tests

- The three `*_at_any_step` tests had lost the exchange, which is the usual way. They now take it too, with steps before and after it.
  `test_a_failure_while_swapping…` is as strict for the moves, and the two tests of an exchange that is undone cover the other way.
- The four signal tests strike at the same moments as before, and are as strict. The case passes in its earlier form too, but only as that no longer strikes.
- The sweep's `KeyError` is a refusal that has changed nothing, and the sweep still checks that. `tests/chaos/files.py` is stricter.
- The sweep now pauses a worker. It had asked for `.zmetadata` from a writer that lost its lease just before that last file. xarray reads such a store rightly, so that
  one view may now be absent. And its script had a lease of 3 s under every harm, which lapsed on a loaded machine while the test read the store. Only one that is to be overtaken has now.

The new tests of swaps and freezes that were tried fail at 650ea22, but for `test_an_exchange_that_fails_is_undone`, which the old swap also passes.
