# A short pause of a disk or of the head failed a save

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

A pause of 10 s, under a deadline of 60 s, ended a job at its save. So did a head that paused for 15
s, or was lost just before the save.

## Cause

A disk that was silent for 8 s was never asked again in that operation, and the store waited 10 s
for a head, whatever the mesh's deadline.

## Fix

A save, a load and the commands are *patient*. Where they cannot go on without a silent disk,
`Catalog.persist` asks it again until it has been silent for the mesh's deadline. They wait as long
for a silent head, and a minute for live nodes to choose another. Work in the background does not
wait.

While a save that has no third machine is being written, the driver's and the workers' calls wait for
the whole deadline, since starting again would only meet the next pause.

## Cost

A save that needs a machine which is switched off is refused after 16 s in place of 8, with the
default deadline.

## Tests

`tests/io/store/cases_store.py`: `pause_under_the_deadline_does_not_fail_a_save`,
`pauses_while_chunks_are_written_fail_no_save`,
`save_is_refused_in_time_if_one_of_two_disks_stays_silent`.

`tests/cluster/cases_heads.py`: `pause_of_the_head_within_the_deadline_fails_no_save`,
`job_carries_on_if_the_head_is_lost_just_before_a_save`.
