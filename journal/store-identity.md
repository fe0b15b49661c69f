# A store is begun on purpose, and is known by its identity

## The problem

Blank disks were taken for a new store. That is right the first time, and wrong if a file system is not mounted, a bucket is mistyped, or new heads start before the old machines.
Four mechanisms guessed which it was: a reminder beside the secret, a check of inodes and mounts, stamps that disks had in common, and, for when those failed, the joining of two stores.
Each had an open bug, and all are in commit 1df7273.

## The rule

Only a store that shows its roster says that nothing is saved. Each entry has the store's identity, and disks with two identities are refused together, unchanged.

| Question | Chosen | Rejected |
|---|---|---|
| Who begins a folder or a bucket? | A first save, if the folder's parent exists; or `init` | Only `init`: a step for every newcomer. What is left is that a save begins a store right under an empty mount point. No load does |
| And stand-in machines? | Their first save too | As the mesh opens: a mistyped or unmounted folder would say that nothing is saved again |
| A store that is deleted under a mesh? | Refused until the mesh is opened again | Telling deleted from unmounted, which was the guess |
| After all rosters are lost? | The same identity, from the entries, at the next multiple of 2^32 epochs. An old disk is then only behind | A new identity, which made old disks strangers. An epoch from the clock, which may be wrong |
| And if the entries are of format 1? | The disks must have equal records. Every repair writes the identity in, so this is for stores that were purged before the upgrade | Stamps in common |
| An account with no name? | Loads and saves on machines' own disks need `SKERRY_USER`. Listing, repair and `init` do not | Judging by `LOGNAME` |
| A waiting save that a removal has outranked? | It raises | Moving above the removal, which passed other waiting saves |

A first draft of `init` took no `--machines`. The advice that a mesh of stand-ins gave would then have made a plain folder, with one copy.

Writing the model's scenario showed another hole. A stranger's disk that had lost only its roster passed for blank, and its records were merged in when it was given a vote.
A disk with no roster now shows the identity in its entries. `test_it_catches_a_disk_that_is_known_only_by_its_roster` has the old behaviour.

A copy of a whole store has the same identity, so its disks must not be mixed with the original's. That was already so, unless one of them had been salvaged.
[A later reading](readings/store-format-2.md) made that case a refusal again, and stopped checkpoints and stray chunks from passing for a store.

Each mesh's workers read the identity in its first save to a folder or a bucket, and not only in the save that begins the store. Otherwise a script that was refused would pass when run again.

## NFS

Read against the Linux client's caches, a folder store had four faults; see [the bug](bugs/folder-store-stale-on-nfs.md).
