# Reading the fixes to drives, cuts and damaged records

## What broke

All three are mended.

- New for EIO, and older for a wrong checksum: [a repair wrote an earlier save's record over a damaged one](../bugs/stale-record-over-a-damaged-one.md). The EIO came from a preloaded `read`, in unchanged servers.
- Not covered by their fixes: [a failed save took the spare inode](../bugs/failed-save-took-the-spare-inode.md), and [an old command took back a drive](../bugs/old-command-took-a-drive-back.md).

Besides, running the tests showed that [both kinds of store could win a race](../bugs/both-kinds-won-a-race.md), and that the ports of their servers could be taken. Those are mended too.

## What held

- Twenty saves, seven with recorded cuts, were made on servers of 212931b. That release, e7555b1 and this one each refilled an emptied disk, verified, shared and loaded them, and each reported a lost chunk.
- Further drives outlasted an upgrade and a rollback, the moving or copying of their folders, a new first folder, and the loss of `.node`.
- Three scripts made 1,542 saves and removals beneath one folder. No save lacked its link, and no folder was left.
- Two added disks that only one server listed did not upset saves or `verify`. `--secret-file` showed everybody's saves, and a shared name failed `verify`.
- A salvage that had been refused for a blank disk went through without it.

## Only read

The place in line for a missing record, and the renewal of `.node` and `folders`.

## Leads

- A drive that is only remembered is now forgotten, with a warning, if its first folder was renamed under e7555b1, if it has an old `.node` with a name and no `folders`, if it was once served alone, or if a copy of the first folder has used it.
  `verify` then says LOST, though the chunks are there. The drive must be given again, and in the last case that is refused until its `folders` is deleted.
- After a salvage is refused with three blank disks beside three others, the next leaves a roster of all six. Nothing loads until `repair --forget` names the three, and the error does not say so.
- Refilling an emptied disk while another's record is damaged and the third is out of date should still bring back an earlier save. It was not run.
- A save that fails for want of inodes leaves one of the two free, and another program may take it.
