# On btrfs, `to_zarr` deleted the new array's metadata

Kind: lost. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

`sk.to_zarr` to a new path returned, and the folder had chunks but no `zarr.json`. `Dataset.to_zarr(mode="w")` raised `FileNotFoundError`.
The metadata waits under a hidden name while the chunks move, and was then sought in a listing by a descriptor that had been opened earlier. btrfs ends a listing with what the folder had when it was opened or rewound, and Python rewinds after a listing. So the file was not seen, and was cleared away.
[A store's lock](no-store-on-btrfs.md) had the same mistake.

## The fix

`beneath.names` lists a folder by a fresh descriptor. Every listing in the publishing of Zarr and NetCDF goes through it, which costs one more `open` each.

`new_zarr_stores_on_btrfs_have_their_metadata`, in `tests/io/store/cases_file_systems.py`.
