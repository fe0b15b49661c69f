# The store and the nodes, read again

Read whole: `io/store`, `node/`, the handshakes and `net/rpc.py`, `skerry store` and `deploy/`.

## What broke

- [A member's made-up metadata ended the listing, or forged lines in it](bug-made-up-metadata.md).
- [A drive that was no longer mounted stopped its machine's others](bug-unmounted-drive-stops-its-disk.md). It worked at 212931b.
- [Three stores with unusual rights were refused](bug-store-refused-unusual-rights.md). They worked at 212931b.
- [An open mesh said that nothing was saved](bug-two-kinds-in-one-folder.md), once its store had been deleted and made again as the other kind.
- Of the two that were open, [the folder that another made first](bug-store-folder-made-by-another.md) is fixed, and [huge records](bug-huge-records-slow-repair.md) only in part.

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
