# A test of the operator's tools, at 23b8f574

A model did this, in about 40 minutes. It used real servers and scripts as separate processes, each drive a file system of its own on a loop device. A power cut was `SIGKILL`, and a copy of the device as it then was. So it drops what the kernel had not written, but not what a drive's own cache would lose.

## Finds

| Kind | What | It takes |
|---|---|---|
| lost | `sk.to_zarr` to a new path returns, and has deleted its `zarr.json`. `Dataset.to_zarr(mode="w")` to a new path raises | btrfs |
| lost | A new script loads from, and saves into, the store that a restore has just moved away | NFS, within a minute of that machine's last use |
| crash | No store can be begun: "the disk is stuck" | btrfs |
| promise | `skerry store rm` fails, and loads are refused too | A full XFS disk |
| promise | Surplus copies stay for ever, and saves that fitted are refused | A machine that is off for over `--repair-after` |
| crash | A server does not start when it is given a further drive | A full first drive |

Both bugs on btrfs have one cause: a folder is listed by a descriptor that is older than the entry that is sought. Three of the six showed only on file systems other than ext4 and tmpfs.

## What held

- **91 faults beside 1,175 confirmed saves and 1,424 checked loads,** on 3, 4, 6 and 18 servers, on ext4 and XFS. They were power cuts of a machine, a rack or all, also during a repair; full disks and racks; replaced disks and racks; and first and further drives that were shut down, unmounted, replaced or brought back. No load was wrong or stale, and `verify` passed after each. After 42 of them, nobody asked for the repair.
- **48 power cuts just after a call had returned,** on ext4 and XFS: `init_store`, saves, `rm`, Zarr 2 and 3 (new, replaced, appended, regions, groups) and NetCDF. Nothing was missing or changed. Removed versions came back as litter.
- **Backups by rsync beside 421 saves,** of a folder and of stand-in disks, some cut short. 18 checks failed, as the page allows. All 28 backups that passed restored every name, no older than at the copy's start.
- **A store that bb67c6d8 wrote,** with six servers of two drives in two racks, and a guest's datasets: the upgrade, a dead rack with `--forget`, a restore with the old release, and a move to other paths and addresses.
- **16 saves of 2 GiB, with enough files to be balanced,** under paused and killed servers, wiped disks and killed workers. All loaded rightly. In the 11 whose manifests were compared with the disks, each file was on just the disks named. The 8 on a slow link lasted long enough for the balancer to act.
- **66 saves with almost no free inodes** left the old version or the new, as they said.
- **NFS:** 25 saves and 20 loads on two clients beside `ls`, `verify`, `repair` and rsync; and `rm`, `repair` and loads on a full export.
- **`skerry up`** started, and `rm` worked, with its home, `/tmp` and data on one full ext4 disk.
- Zarr and NetCDF writes on XFS and overlayfs, and a store on overlayfs.

## Seen, with no case

- One of three disks that had been full was still without its vote after it had room and `repair` and `verify` had passed. The loss of another machine then refused a save: "2 of the store's 2 voting disks". It was seen once. `_UNFIT_FOR` would explain 30 s of that.
- With 1,980 small names on three busy cores, `ls` took 2.4 s, `verify` 63 s, and `repair` after a new disk 96 s. The first save after that disk came took 5 s.
- Two empty machines that are added to three full ones do not make saves possible. That is the known bug of full voters.

## Only read

- `shards.sound_pieces` still tries the next copy only after a bad checksum, and not after an I/O error.
- While every other rack is off, `ls` says `ok` of a save that is all in one rack.
- The notes of mounts, and the credentials of `skerry store join`, are not synced.
- docs/backups.md does not say what to do with a machine that was added after the backup. If it keeps its disk, its later records, removals too, would win.
- The protocol is 6 in both commits, so a server that missed this upgrade is not refused, as docs/upgrading.md says it would be.

Not tried: quotas, slow drives, NFS 3, a restart of the NFS server, racks under `skerry node`, and tens of thousands of names.
