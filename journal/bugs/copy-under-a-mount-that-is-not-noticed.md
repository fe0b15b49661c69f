# A copy under a missing mount is not always noticed

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

A store was copied to a drive that is mounted over the old files. The mount went under an open mesh, or the old files were on another drive at the same point. A load gave an old version, and a save was hidden once the drive was back.

## Cause

`InFolder.recognise` checks mounts only at the first use. `mounts.check` wants the present mount point to be strictly above the noted one.

## Fix

A folder is known by its file system's number, its inode and its birth. So is the top of its mount. A restore changes only the first, and a container's view only the second. If both have changed, it is a copy on another drive.

An open mesh looks after every step of an operation, and waits for its own folder until the deadline. To look only at the start would miss a mount that goes during a save.

The note keeps the latest folders that each machine has found there. A new drive is taken for a move. One that the store has left is refused, and so is any that comes to light as another is unmounted. A server refuses only the second, as an old disk may be put back.

## Cost

One more look at the folder in each step. A mesh must be opened again after its store has moved to another drive. An account with no note is protected only while its mesh is open.

At first this also refused `sk.explain`, whose sandbox may show the store through an overlay. CI showed that. A dry run is no longer checked.

## Tests

`tests/io/store/cases_copies_left_behind.py`: `open_mesh_notices_that_its_mount_has_left_a_copy` and `missing_mount_is_noticed_though_the_old_drive_is_at_the_same_point`.
Also `save_notices_that_its_mount_has_left_a_copy_since_it_took_its_stamp` and `drive_that_a_store_has_left_is_refused_in_the_new_ones_place`.

## A machine that missed the move

A model tester of the fix got an old version there, as each machine heeded only its own sightings. Now every machine that has been on this very folder and drive is a witness, and their latest sighting counts. So `skerry store init` after a move back serves them all.

Another model tester found that 16 later machines pushed the move out of the note. Those that have seen a change now stay: `old_drive_is_refused_after_sixteen_machines_have_used_the_new`.

The cost is that a needless refusal, such as the one below, reaches the other machines too, until the note is deleted.

`tests/io/store/cases_moves_and_old_backups.py`: `drive_that_a_store_has_left_is_refused_on_a_machine_that_missed_the_move`.

## Versions in place of sightings

Two cases still failed. `old_drive_is_refused_though_later_jobs_ran_elsewhere` gave an old version, as no one machine had seen both drives. To heed the latest sighting by any machine refused machines that each have a copy of their own. And `store_is_taken_again_after_its_backup_was_checked_at_the_same_path` was a needless refusal.

The lists of sightings are now gone. The home has the stamp of each name's last save or load at that path, and of the last change to any name, each with its drive. Another drive that has a lower stamp is refused. Both cases pass.

| Option | Why not |
|---|---|
| A note for each identity, whatever the path | A backup could not be opened where it lies |
| Refuse a lower stamp on the same drive too | The manual's way to restore a backup would need a further step |
| Notes for each name alone | A save of a new name would go to the old drive, which the sightings had refused |

Machines may still read their own copies, but may no longer each save to theirs: `machines_that_share_a_home_read_their_own_copies_and_follow_a_move_back`. With no shared home, a machine sees just what it saw before the move, so nothing can tell it.
