# The manifest names the disks that have each file

**Problem.** `emptied_disk_is_refilled_while_another_machine_restarts` failed in 10 of 17 runs on a crowded computer. A few files kept one copy until the restarting machine's ten minutes were over.

## Wrong guesses

- That copies failed while the servers started, and the next pass was far away. In a failing run with every refusal logged, none had failed, and three more passes found nothing to copy.
- That the pacing of repair was too slow. Each pass ended within 7 s.

## The cause

The file's homes were `g` and `a`. Under load the save had found `g` slow, and sent that copy to another disk, which the case then emptied while `g` was restarting.
Repair credits a restarting disk with the files whose homes name it, so it counted two copies where there was one.

## The options

| Option | |
|---|---|
| Credit no restarting disk while another is being refilled | Every file of that disk gets a third copy. And the repair that began first here never saw the disk empty |
| **Record the holders** | Chosen. Since [saves were balanced](bytes-of-a-save.md) each file has homes of its own, so the format is unchanged. Readers also go straight to the right disk |

A copy that repair makes later is still not recorded. So a disk that was lost, came back empty and is now restarting is credited with its old files, until it answers or its time is over.
