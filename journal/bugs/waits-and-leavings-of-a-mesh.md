# A mesh waited too long, gave up too soon, or left things behind

Kind: promise. State: fixed.

Found by a model tester.

| Test | Cause | Fix |
|---|---|---|
| `mesh_that_gave_way_waits_five_times_its_queue_timeout` | The timeout passed for a failed start | It is not tried again |
| `checkpoint_before_a_time_limit_is_tried_only_once` | A failure counted as the one try | It is tried again, in at most a quarter of the time |
| `pool_of_a_killed_driver_keeps_its_checkpoints_in_the_store` | Forked children kept the cleaner's pipe open | A child lets go of it |
| `what_one_function_has_printed_fails_other_peoples_meshes` | The workers' log had no bound | The node keeps only its last 16 MiB |
