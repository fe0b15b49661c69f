# The store and the nodes, read again

Read whole: `io/store`, `node/`, the handshakes and `net/rpc.py`, `skerry store` and `deploy/`.

## What broke

- [A member's made-up metadata ended the listing, or forged lines in it](../bugs/made-up-metadata.md).
- [A drive that was no longer mounted stopped its machine's others](../bugs/unmounted-drive-stops-its-disk.md). It worked at 212931b.
- [Three stores with unusual rights were refused](../bugs/store-refused-unusual-rights.md). They worked at 212931b.
- [An open mesh said that nothing was saved](../bugs/two-kinds-in-one-folder.md), once its store had been deleted and made again as the other kind.
- Of the two that were open, [the folder that another made first](../bugs/store-folder-made-by-another.md) is fixed, and [huge records](../bugs/huge-records-slow-repair.md) only in part.

## What held

- 204 random histories in one process, on 2 to 9 disks, with five faults each: a disk away, emptied, out of date, or with random files damaged or deleted. Between them came
  saves, removals, sharing and repairs that were cut off at a random request, pins, added disks, and joins that were cut short. Each load gave what it should, and each pinned version
  stayed readable. Whenever `verify` passed, what it listed outlived the loss of each of three disks. It passes a store with no saves whatever its voters' state.
- 26 arrangements of owners, groups, modes, access lists and umasks, some changed halfway, under two real accounts. Each was written and used by 212931b, by both, and by this code;
  ten of them as stand-in disks too. Seven kinds of copied or read-only store. Only those above did worse than at 212931b.
- Three servers of 212931b with two drives each, upgraded one at a time, with names that it had shared and a version that its reader had pinned. Then one was emptied and another stopped.
- A second drive whose ext4 was shut down under its server.
- Odd dtypes, shapes, keys and names, and every xarray container, which is refused if anything would be dropped.
- By reading alone: `inherited` beside running saves, racing joins and half-written ones. No format or protocol was changed, so the model is as it was. It still has no founding, and no removal in a join.

## A second reading, of those fixes and of what colleagues can do

No wrong answer was found, and no save was lost. But a colleague could still have closed files deleted, read or written over, or run code:

- [The exception for an owner who is out of the group, and a draft's move after a recovery](../bugs/write-led-to-closed-files.md). Both were new since 8863be6. The workers of a NetCDF draft are there too.
- [The judge of a look's programs imported from the current folder](../bugs/imports-from-current-folder.md).
- [A NetCDF draft's folder, and a template's old file](../bugs/netcdf-draft-is-open-to-others.md).
- [Two folders that a look removed by name](../bugs/swapped-folder-is-deleted.md).
- [A Slurm job's log](../bugs/log-poses-as-pilot.md).
- Still open: [templates, and writes with Dask's variables](../bugs/netcdf-opened-by-name.md).

What held:

- Saves, recovery and `release` with the umasks 077, 027 and 007, in eleven arrangements under a folder like `/tmp`, some as stand-in disks. Only 077 in a colleague's folder was refused, as is meant. Its checkpoints warned, and it recovered and kept its workers.
- Further drives that were skipped, singly and on all three servers at once, during repairs, a save and a pinned read. All was whole once they were back. Meanwhile `verify` calls their chunks lost, as it does for a drive that is not there.
  A save counts its chunks after syncing them, so it does not rely on a drive that is skipped.
- A list of 20,000 readers did not spoil the name, and one of 3,000 was taken and saved over.
- By reading alone: `check_kind`, the order of repair, the driver's copies, leases and rehearsals.

A worker imports by the script's `sys.path`, so it runs a colleague's file if that has the current folder. So would the script, and [the page on security](../../docs/security.md#not-protected) now says so.
[That has since been narrowed](../bugs/workers-import-a-colleagues-file.md) to what the script itself would import.

The first reading changed no test's body. It took `known_bug` off two cases, and shortened the docstring of one.
