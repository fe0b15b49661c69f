# A mesh cancelled the job that had been given its number

Kind: crash. State: fixed.

Found by a model tester.

## How it showed

After the controller lost its state, the user's next job was cancelled.

## Cause

A job was known by its number alone.

## Fix

It is left alone if both its time of submission and its name with its comment differ. A link that breaks during `sbatch` now counts as no answer, which has no test.

## Tests

`mesh_whose_job_was_forgotten_cancels_the_users_next_job`.
