# Two drivers held one name, and a checkpoint went too soon

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

Two meshes that opened together both ran. A woken driver, or a signal's handler, removed a checkpoint. A clock that was set back held up the next run.

## Cause

A claim looked and then acted, and waited by files' dates. `close()` knew of a signal only within an operation.

## Fix

A driver pins, reads the latest reserved stamp, and looks at the pins again. It waits by its own clock. A `close()` keeps the checkpoint once a handler of the script's has run, which Python reports through `signal.set_wakeup_fd`. Where that cannot be had, any such handler is taken to have run.

The first fix looked for a handler among the stack's frames. That was a guess, and missed a handler that sets a flag, or has a thread or asyncio close the mesh.

## Cost

A few more requests as a mesh opens, and one for each checkpoint.

## Tests

- `rerun_waits_for_a_dead_driver_as_long_as_the_clock_went_back`
- `handler_that_closes_the_mesh_during_wait_removes_its_checkpoint`
- `close_keeps_the_checkpoint_only_after_a_signal`
- `two_meshes_that_open_together_both_get_one_name`
- `a_resumed_job_waits_for_as_long_as_one_disks_clock_was_set_back`
- `two_scripts_that_start_together_both_hold_one_resume_name`
- `a_driver_that_lost_its_resume_name_removes_its_heirs_checkpoint`
- `a_signal_whose_handler_closes_the_mesh_removes_the_resume_checkpoint`
