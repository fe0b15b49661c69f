# A reading of the fixes to the store and its tools

This covers the fixes for an unmounted store, a purged roster, errors that may pass, and `skerry store`'s links, pins, metadata and wait for a head.

## What broke

- [A running save began a renamed store again](../bugs/save-began-a-renamed-store-again.md), and was lost once the store was put back. It is fixed.
- [Nothing could be loaded from a bucket that took no writes](../bugs/unwritable-bucket-could-not-be-loaded.md), which the longer retries had caused. It is fixed.
- `verify` ended with a traceback, and not its usual message, if a bucket fell silent just as its chunks were listed. It is fixed.

## What held

- A bucket began to answer 503 at each of a save's 36 requests in turn, and at 20 points of `verify`, and to reset connections at each of a load's 8. Every error came within 21 s.
- Two of every three writes to a bucket landed, but were answered with 500. The save, with its repeated commit, was right. That was one run.
- A folder was unmounted for up to a second at a random moment of each of 104 saves, on one disk and on two. One was refused, and no load gave an old version.
- Three jobs made 182 saves and loads while their roster was deleted 97 times, with no error and no old version.
- `verify` passed 52 saves of odd shapes, types and keys, made by this version and by 212931b. With every `zarr.json` deleted, `repair` wrote the same bytes again.
- `verify` ran 24 times, as a guest and as the operator of `disks://`, beside a job that saved without rest. It always said `ok`, and left no pin.

## What is left

- If a bucket fails just after it has taken a commit, [the save can take 31 s to return](../bugs/save-waits-twice-after-its-commit.md), as the look at the roster's age and the clearing up each wait for it. It has succeeded.
- `skerry explain` [makes a plain folder's lost roster again](../bugs/look-remakes-a-roster.md), as a load does, though a look should write nothing.
- Not shown: the kernel reuses the numbers of mounts, so a blank file system that is mounted in the store's place may pass for a deleted store.
- Not shown, in four tries: a store that is begun beside a deleted one may be given its inode, as other folders have been, so that the deleted one passes for renamed, and is refused.
- Not tried: a job that starts while a backup is being copied back, when there are chunks but no records yet. It would now found the store.
- The `long` test `test_no_worker_waits_for_a_silent_disk_to_time_out` fails by chance: 4 times in 12 before these fixes, and 6 in 12 after, on a busy machine. Mostly nobody calls the paused disk.
  That was the test's fault. In one save of three the paused disk's second copies fall on `machine-0`, which every reader prefers, and all six such runs of 15 failed. It now pauses a disk that the readers need, and asserts what it did before.
  One more of the 15 failed because a caller had hung up. That is the sign of [an open bug](../bugs/load-waits-out-a-silent-disk.md), by which the test can still fail on a busy machine. The other ten `long` tests of the store passed twice.
