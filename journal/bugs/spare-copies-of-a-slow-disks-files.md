# A restart can leave a third copy of files that went round a slow disk

Kind: promise. State: open.

Found by CI, on a busy machine, in a case that was meant to show only what an earlier repair had copied. It then failed in one run of six on three cores.

## Cause

Nothing records where a save has sent a file in place of a slow disk. So when its holder restarts, repair takes the file for lost. Nothing is at risk, but the room is wasted.

## Fix

Waiting for any restarting disk that could have the file mended the case. It also made a file that was really lost wait, and `test_repair_goes_on_while_a_disk_restarts_and_leaves_its_copies_be` failed.
Too few copies are worse than too many, so that was undone.

The manifest now records where each file went ([why](../homes-on-record.md)). That leaves saves of earlier releases, and files that were moved by hand.

## Tests

`repair_waits_for_a_restarting_machine_that_has_a_slow_disks_files` moves such files by hand, and so fails every time.
The case that met the bug by chance now counts only the files that repair had copied, and runs in the quiet stage.
