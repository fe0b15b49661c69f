# Text in a Slurm job's log could send my arrays to another person's workers

Kind: security. State: fixed.

Found by the outside check of 212931b.

## How it showed

Ann's prologue ran `ps`. One of Bob's command lines ended as a pilot's offer does, and her driver took his
pilot for her own.

## Cause

`srun`'s standard error, where the prologue and the user's functions print, was merged with the pilots'
output, and any part of a line could be an offer.

## Fix

The two are read apart. An offer must be a whole line of standard output, and end with a random word that the
driver passes in the environment, since a shell's start-up files print there too.

The log itself was opened through any link, so Bob could guess a job's number and have it added to Ann's `.profile`. Another person's link at the log's name is now refused.

## Cost

The line has changed, so a `job={'python': ...}` must have this release.

## Tests

`tests/cluster/cases_security.py`: `text_in_a_jobs_log_cannot_pose_as_a_pilot`,
`text_from_a_shells_start_up_file_cannot_pose_as_a_pilot`, `jobs_log_is_not_written_through_a_colleagues_link`.
