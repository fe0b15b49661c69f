# A reading of the store's identity and second format

A model read [the identity](../store-identity.md) and [the format](../store-format-2.md), none of which it had written. This is not a person's review.

## Found and fixed

Each has a test in `tests/io/store/test_identity.py` or `test_format.py` that was seen to fail first.

| Fault | Kind | Fix |
|---|---|---|
| A salvage keeps the identity, but cannot stop the disks that it does not see. A copy's disk, or the rest of a store that was salvaged in part, passed for out of date. Its later save replaced the store's own, whose chunks were then cleared away. 1df7273 kept both | lost | A disk of an earlier generation answers no read. It is caught up only if such disks are too few to commit and have no later record; otherwise all are refused, unchanged. A salvage's step is random, so two parts that are salvaged apart differ, but for one time in 65,536 |
| Chunks that a save had left under a mount point made the next *load* there salvage a store from nothing. It then said that every other name was never saved | wrong | With no record at all, only `skerry store repair` makes a roster |
| `persist()` began a store in a mistyped folder. The resuming load after it got `FileNotFoundError`, so the job would start again from nothing | wrong | A checkpoint begins a provisional store, which refuses such loads until a person saves there or runs `init` |
| With two of four disks filled by something else, saves failed for want of a majority for the manifest. At 1df7273 they succeeded, since records have room put by. Both were run on four small tmpfs mounts | promise | Every voter is given the manifest, and two must take it, as for a chunk |
| Repair spread each manifest only when it reached that version's chunks, which may be hours after the records had moved | promise | All manifests go first |

For checkpoints, two simpler fixes were rejected. If they began no store, a job could not outlive Slurm's time limit in a new folder.
If only the mesh remembered, the refused script would pass when it was run again.

The first fix costs nothing unless a disk from before a salvage is there. Such a disk that has the record of a save which never returned is refused too, as nothing tells that from one that did.

## Left open

- [A first save directly under an empty mount point](../bugs/first-save-under-a-mount-point.md).
- If the disks of a copy and its original are mixed, and neither was salvaged, the later save of each name wins. So it did at 1df7273.
- A manifest lies only on voters, so a save is refused if all of them but one are full, though disks with no vote have room.
- Five voters need four to answer, and seven need five, as at 1df7273. The page on saving promised a majority, and was corrected; the code was not changed.

## Tried, and sound

- Ninety random steps on two to ten disks: adding voters with no repair, and emptying, forgetting or putting back a disk with one. After each, with another disk away, every name loaded, and a pinned old version had its manifest and chunks.
- Two real nodes whose store was not begun. `persist()` kept its copy elsewhere, and `on_failure="recover"` gave the right bits after the file was deleted and a worker killed. Saves, loads, `ls`, `verify` and `repair` named `init`, and after it the same mesh saved and loaded.
- A version of format 2, with uneven cuts, opened in xarray and in Zarr.

Not tried: Slurm and systemd, whose recipes were only read; real S3 or NFS; a lease or a periodic checkpoint on a store that is not begun.

## The replaced tests

Approved, with three restored: the diverged copy, now as a refusal; a pin on a save that was set aside; and a joined store that loses every roster. The last two use the store that 1df7273 joined, and passed unchanged.
The test of power cuts takes "there is no store" for "nothing is saved", which only the first save allows, so it is as strict as it was. The other changes follow the new contract, or only begin the store.
