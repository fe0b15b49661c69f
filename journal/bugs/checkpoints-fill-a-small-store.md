# Checkpoints of `resume=` can fill a small store

Kind: promise. State: open.

Found by the campaign's seed 12115, and again when [its lane's disks were put back](../loosened-tests.md) to 160 MB.

## How it showed

`python -m tests.chaos.campaign --lanes resume --seed 12115 --minutes 4`: three jobs' checkpoints took 47, 60 and 45 MiB, with two copies each, on three such disks.
Saves of 763 KiB were refused, and for two minutes `repair` left saves with one sound copy. The checker calls that `never_hangs`. No value was wrong or lost.

## Cause

A periodic checkpoint asks only for room for itself twice over. Once it is made, nothing takes that room back for a save or a repair, though the job could compute it again.

## Fix

That look for room counted only the live arrays, though a checkpoint also holds up to 128 MiB that the script has read. One with no large array took 85 MiB. The reads now count:
`test_a_checkpoint_asks_room_for_what_the_script_has_read`.

The seed still breaks `never_hangs`, with checkpoints of 61, 40 and 35 MiB. Every sixth round, the lane copies each disk's contents onto that same disk, to roll back to. So the room goes after the checkpoints have been made. Only taking it back would do, and that has not been tried.

A live mesh may rely on its checkpoint, with its lineage cut, and a dead job's may be another person's days of work. So the store would have to know which may go.
Until then, `make chaos` can report this in its `resume` lane.

## Still failing

`checkpoint_of_a_job_that_died_gives_way_to_a_save`, in `tests/driver/recovery/cases_room_for_saves.py`. The starved repair has no case of its own.
