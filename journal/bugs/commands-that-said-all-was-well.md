# `skerry run` and `explain` ended well when they had not

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

A peak over the limit, or a pool's unwritten stores, gave status 0. `sk.explain` used up piped input.

## Cause

The peak was not compared, the mesh closed as the script returned, and the sandbox shared the pipe.

## Fix

The peak is compared, and only the command's sandbox gets the pipe. Closing the mesh at Python's exit was not enough, as zarr's threads have stopped by then. So the pools' work is waited for first.

## Tests

`explain_exits_with_0_though_the_peak_is_over_the_limit`, `skerry_run_exits_with_0_before_the_scripts_pool_has_written`, `explaining_a_job_uses_up_its_piped_input`.
