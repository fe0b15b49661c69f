# A running server was refilled under a mount that had gone

Kind: lost. State: partly fixed.

Found by a model tester.

## How it showed

Two machines' drives dropped off in turn, and `verify` said ok. A later save was hidden once the drives were mounted again.

## Cause

A server looked at its mount only as it started. Repair took the bare mount point for an emptied disk.

## Fix

A server looks before and after each request, except those for pieces of chunks, and refuses while its mount is missing. So it counts as absent. Another drive may be mounted in that one's place. It costs a few system calls in each request.

## Tests

`tests/tools/cli/cases_stores.py`: `running_server_is_not_refilled_under_a_mount_that_has_gone`.

A model tester of the fix found that a local mesh's disks had no guard. To guard them all spoilt a load that had met a missing mount of the whole store, so only those that are mounts themselves have one: `stand_in_disk_is_not_refilled_under_a_mount_that_has_gone`.

## Further drives

The same tester found that a save went to an old copy of a further folder, which a missing mount had uncovered. Only the first folder was guarded.
Each further one now has a guard too, and counts as a failed drive while that objects. So the server goes on without it. That costs the same few system calls for each drive.

A model developer found the same loss at a server's start, for a further folder that is remembered and not given. It is now checked as a given one is, so the server refuses to start on the copy.

`tests/io/store/cases_moves_and_old_backups.py`: `running_server_does_not_save_to_the_copy_under_a_further_drives_mount` and `server_does_not_start_on_the_copy_under_a_remembered_drives_mount`.

## A mount that came later

A model tester of that fix found the loss again for a drive, first or further, that was mounted over its folder after the server had started. The guard knew only the mount at the start.
It now notes each mount that it finds the folder on. `tests/io/store/cases_late_mounts.py` has both cases.

## Still failing

The next tester found what that costs. A server cannot tell a mount that was undone on purpose from one that dropped, so it refuses until it is restarted. The fix stays, as the loss was worse.
`drive_is_swapped_under_a_server_whose_last_one_was_first_mounted_on_top` and `server_goes_on_once_a_drive_that_hid_its_own_is_unmounted`, in `tests/io/store/cases_undone_mounts.py`.
The second passed once by chance, probably as no request came after the server had made its folder on the blank drive. The case now makes that folder first.
