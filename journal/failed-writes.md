# A write that fails invents nothing

**The problem.** A rank that meets an error [carries on with zeros](faults-as-values.md), and only it knows. With one
damaged chunk in the source, `(ds + 273.15).to_zarr(target, mode="r+")` raised, but had already filled much of the
target with 273.15. And xarray writes metadata before data, so a failed write opened as if whole.

**Keeping zeros out of files.** The options, of which only the last was built:

- Ask the workers from the driver before each write. That makes the operand a stored array, which ends streaming.
- Put the fault in every message's header. Then each transport and each collective must know of it.
- Have the write step vote: one byte through the tree of tiny reductions, before anything is written. An
  error that arises later, while a tile is made, is raised on that rank before its block is written.

The same vote carries whether each rank can see an empty file that the driver has just put in the target's
folder. Looking for the chunks afterwards was the other way, and would have left litter on every machine.

**Metadata last, under xarray.** The chunk manager is not told which arrays are new. Deleting them on an error
would not cover a driver that is killed. So xarray is given a store that holds back all writes of metadata until the
chunks are there. That one rule covers new stores, new variables, appends and consolidated metadata.

**Replacing a store.** xarray's `mode="w"` deletes first, so a failure lost the old store too. It is now told to write to an
empty folder within the old store, and that draft is swapped in as `sk.to_zarr`'s is: old metadata out, old chunks out, new chunks in,
new metadata in. A store that redirects keys would have kept xarray's own consolidation, but it needs ten methods and must be sent to the
workers. Exchanging two folders by one rename would close the last gap, in which only the draft is whole, but object stores and NFS cannot.

**NetCDF** is written under another name and renamed. For `mode="a"` that takes a copy of the old file. The
alternative was a file with half of a variable in it, or one that HDF5 can no longer open.

**A wrong guess.** Chunks with no metadata were taken for our own leftovers by their names, so `overwrite=True`
deleted a folder of `2020/01/15`. An unfinished write now leaves a mark, and without one nothing is deleted.

**Checked by** `tests/io/formats/test_failed_writes.py`.
