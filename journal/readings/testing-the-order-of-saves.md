# A check of the fixes to the order of saves, pins, links and datasets

By a model tester who wrote none of them. The machine was shared.

## Found

1. A job with `resume=` that outwaited its store as it opened had its saves refused. Fixed: see bugs/resumed-job-outwaited-its-store-and-was-refused.md.
2. The history checker had become looser in one corner: a save that had since been removed excused a refusal. It is reported again if that save had returned. One that had failed still excuses it.

## Held

- The 11 first cases.
- 35 races of a held-up save, in five forms, against a later save, a failed one, another script's, a load, a refusal and a removal.
- A paused reader's pin through jumps of 400 days, forward, back and forward, in a folder and on three disk servers. A dead reader's pin went after its notice.
- 95 datasets that bb67c6d8 saved load and verify, as do its arrays and dicts in a folder and on stand-in disks.
- 24 datasets opened from NetCDF and Zarr, lazily, with Dask and with Skerry, were saved twice with no refusal. Attributes added with Zarr outlive `verify` and `repair`.
- Reruns with one disk server paused or dead at the opening, or a bucket that takes 3 s for each request.
- A record of three minutes on three servers, with seed 91774: 827 calls, 121 saves and 25 faults, with no violation.

## Leads, each seen once

- Without `resume=`, a bucket that stalls for 9 s at the opening has a rerun's save refused. That is the recorded cost.
- If a name's link has become a copy, as by `cp -L`, in a folder that cannot be written, `save` returns while that path shows the old version. A first save there returns with no link. The manual says that it raises.
- While a link cannot be moved, `repair` says "ok" and exits with 0, though `verify` says "AT RISK". `rm` then leaves a dangling link that `repair` never removes.
- A Dask variable that states int64, gives floats and has a `_FillValue` attribute loads rightly, but `xr.open_zarr` raises on its save. So did bb67c6d8's.
- The dtype of a variable of bytes loses its metadata (`h5py_encoding`).
- On NFS, revalidation opens each folder for reading, so it should pass over one that may only be searched. That is from reading.

Not tried: real NFS, pins in a bucket or on servers with their own account, and the checkpoint's pin.
