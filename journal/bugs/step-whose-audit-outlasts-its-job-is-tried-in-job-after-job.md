# Step whose audit outlasts its job is tried in job after job

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

S16. A function takes 25 s on each of four workers, in Slurm jobs of a minute. With
`audit="all"` the script then needs 100 s, and the job ends meanwhile. Each replay is audited
too, so six jobs are used up in turn before `MeshError` is raised. It is not without end.

P34. P227 and docs/slurm.md: if "the next would do no better ... the mesh raises and says so".
It takes plain use of "recover" on Slurm, with an audit that is long beside the time limit.

Expected: the result, or a refusal, by the second job. Got: a third is submitted.

Cause: driver/recovery/time_limit.py `look` sets `is_futile` by `session.worked`, and workers
are idle during an audit. It takes three or four minutes, as Slurm has no shorter limit.

## Fix

An audit's time counts as work that new workers would repeat, in a replay too.

## Cost

Checkpoints come a little sooner in a job with long audits.

## Tests

`tests/driver/recovery/cases_reruns.py`: `step_whose_audit_outlasts_its_job_is_tried_in_job_after_job`.
