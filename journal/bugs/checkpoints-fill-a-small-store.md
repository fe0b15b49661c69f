# Checkpoints of `resume=` can fill a small store

Kind: promise. State: open.

Found by the campaign's seed 12115, and again when [its lane's disks were put back](../loosened-tests.md) to 160 MB.

## How it showed

`python -m tests.chaos.campaign --lanes resume --seed 12115 --minutes 4`: three jobs' checkpoints took 47, 60 and 45 MiB, with two copies each, on three such disks.
Saves of 763 KiB were refused, and for two minutes `repair` left saves with one sound copy. The checker calls that `never_hangs`. No value was wrong or lost.

## Cause

A periodic checkpoint asks only for room for itself twice over. Once it is made, nothing takes that room back for a save or a repair, though the job could compute it again.

## Fix

None has been tried. A live mesh may rely on its checkpoint, with its lineage cut, and a dead job's may be another person's days of work. So the store would have to know which may go.
Until then, `make chaos` can report this in its `resume` lane.

## Still failing

`checkpoint_of_a_job_that_died_gives_way_to_a_save`, in `tests/driver/recovery/cases_room_for_saves.py`. The starved repair has no case of its own.
